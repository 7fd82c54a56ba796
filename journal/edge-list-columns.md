# The columns of an edge list are declared

## Problem

`0,101,102` is a weighted edge or a numbered one. Seven fixes, from [the first](bugs/edge-list-index-column.md) to [the last](bugs/edge-list-unknown-column-names.md), had
grown to 120 lines of English column names and tests of the values. Numbered rows without a header, or under `V1,V2,V3`, still gave a wrong optimum with exit code 0.

## Options

| Option | Outcome |
|---|---|
| More rules | Without a header, both readings have the same bytes. |
| Find the names `source` and `target` in the header | A space separates fields, and an empty name is dropped. `,source node,target` then has three names, and gives the wrong columns. |
| A list of whole headers | It grows as the names did. |
| A header of three words whose last is `weight`; otherwise `--columns` | Chosen. An edge needs two vertices, so the other two columns hold them. |

## Cost

A weighted list without such a header needs the option, which the error shows. A numbered list can now be read without editing it. The option is no field of the
problem, so saved jobs keep their fingerprint.

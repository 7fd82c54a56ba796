# The pages on the internals

## Problem

The manual of release 0.3.0 was exact, but hard to use. Its architecture page had 50 kB and 123 rules in order of discovery, with safety mixed with tuning. It described each mechanism, and never followed one leave or one restart
from beginning to end. With the features of 0.4.0, the seven pages on the internals had grown to 121 kB.

## Rules

A rule stays in the manual if its violation can give a wrong answer, or lose committed or saved state. Of 135 rules, 79 did (9623650). They are grouped under the invariant that they protect. The others became comments beside their code.
Numbering them anew by group would read better, but the code, the tests and this journal cite the labels, so each keeps its label. Deleting the rules that only avoid a restart [was tried](rules-that-avoid-a-restart.md), and lost runs.

## Pages

| Text | Where it went | Why |
|---|---|---|
| Thresholds of flow control, steals and stragglers | Only the named constants and their comments | A reader acts on none of them. |
| The fields of stored records | The top of the file that encodes each | Whoever changes a struct sees them there. The cost is that a reader of the whole format opens nine files. |
| The conditions of the promise check; the columns of a study | The tools' `--help` | They are needed only beside the output. |
| Exceptions of a safety rule | The comment that cites its label | With them, a rule took up to five sentences, and hid its reason. |

The space went to walk-throughs of a join, a steal, a leave, a crash and a restart. The seven pages then had 57 kB. The text that moved into comments, about 18 kB, is relocated and not saved.

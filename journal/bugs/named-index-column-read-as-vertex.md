# A named column of row numbers was read as a vertex

**Found by.** A model that tested the fixes.

**Symptom.** Edge lists with the header `index,u,v` or `id,node1,node2` still gave a wrong optimum.

**Cause.** [The first fix](edge-list-index-column.md) looked at few names, and only in the third column. It also refused a
header that was indented like its rows.

**Fix.** The usual names of an index are refused in the first column, and more names of a vertex in the third. An empty first cell
counts only if the rows have none. No rule can know every name.

**Cost.** A first edge without a weight above weighted ones stays refused, since `,0,1` reads the same.

**Test.** `Parsers.RefuseAnEdgeListWhoseFirstColumnMayNumberTheRows`

# A column of row numbers was read as a vertex

**Found by.** A model that tested e13a3b1.

**Symptom.** An edge list from the default `to_csv()` of pandas, with the header `,source,target`, gave a wrong optimum.

**Cause.** The reader drops empty cells, and the header was never compared with the rows. The row number and the source became the
edge.

**Fix.** Rows of three fields are refused unless the line above them fits `vertex vertex weight`. It must have three names or
more, no empty first cell, and no usual name of an edge's end in third position. A first line of two numbers above such rows must
be the count header, which also catches `,0,1`.

**Not chosen.** Dropping the first column: under `,target,weight` the index is the source. Looking for consecutive numbers: a
filtered table has gaps, and a weighted path has none.

**Cost.** A weighted list whose header names only two columns is now refused. A numbered list with no header at all cannot be told
from a weighted one.

**Test.** `Parsers.RefuseAnEdgeListWhoseFirstColumnMayNumberTheRows`

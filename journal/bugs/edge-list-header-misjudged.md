# Column names alone decided whether an edge list has row numbers

- **Found by.** A model that tested [the check of the names](edge-list-column-name-with-space.md).
- **Symptom.** Weighted lists under `row,col,value` or `ID,Neighbor ID,Distance` were refused. Numbered rows under `Edge No,Node A,Node B` gave the optimum 2 for 4.
- **Cause.** The check never read the first column, and found `#` only in the first byte, before a comma or a semicolon.
- **Fix.** The names of a sparse matrix, and `id` with the name of a weight, are accepted. Other index names in first position, a usual name of an edge's end in third position,
  and two further names that differ only in their last character are refused, [whatever the rows hold](edge-list-repeated-index-is-vertex.md).
- **Cost.** Row numbers under unknown names [needed a further rule](edge-list-unknown-column-names.md).
- **Test.** `Parsers.RefuseAnEdgeListWhoseFirstColumnMayNumberTheRows`, `Parsers.AcceptAnIndexNameAboveAColumnThatRepeatsAValue`

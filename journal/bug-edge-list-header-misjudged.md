# Column names alone decided whether an edge list has row numbers

- **Found by.** A model that tested [the check of the names](bug-edge-list-column-name-with-space.md).
- **Symptom.** Weighted lists under `row,col,value` or `ID,Neighbor ID,Distance` were refused. Numbered rows under `Edge No,Node A,Node B` gave the optimum 2 for 4.
- **Cause.** The check never read the first column, and found `#` only in the first byte, before a comma or a semicolon.
- **Fix.** A usual name of an edge's end in third position is refused, and one of a weight is accepted. An index name in first position, or two further names that differ only
  in their last character, are refused if no value of the first column repeats.
- **Cost.** One sort of the edges under such a header. Row numbers under unknown names still cannot be told from a weighted path, which is a known issue (`Parsers.RefuseRowNumbersUnderUnknownColumnNames`).
- **Test.** `Parsers.RefuseAnEdgeListWhoseFirstColumnMayNumberTheRows`, `Parsers.AcceptAnIndexNameAboveAColumnThatRepeatsAValue`

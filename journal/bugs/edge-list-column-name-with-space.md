# A space in a column name hid a column of row numbers

- **Found by.** A model that wrote programs from the manual.
- **Symptom.** The header `Edge ID,Source,Target` gave the optimum 2 for 5.
- **Cause.** The [check of the names](edge-list-index-column.md) needed exactly three fields, and a space separates fields.
- **Fix.** The header is split at commas, semicolons or tabs if it has any, and otherwise at spaces outside quotes. A first column `#` is recognized too.
- **Cost.** None. Over three words without quotes or other separators are still accepted, since `from node to node weight` is valid.
- **Test.** `Parsers.RefuseAnEdgeListWhoseFirstColumnMayNumberTheRows`

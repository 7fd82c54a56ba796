# An index column with a repeated value was read as vertices

- **Found by.** A model that tested [the check of the header](edge-list-header-misjudged.md).
- **Symptom.** Two concatenated tables under `edge_id,start,end` gave the optimum 2 for 4. So did distinct indices under `id,source_value,target_value`.
- **Cause.** One repeated value in the first column, or a third name that ends in `value`, overrode the name of an index.
- **Fix.** Only the names decide. An index name, also `#`, is refused, except for `row` before `col` or `column`, and `id` with a weight, distance, cost or similarity in third position.
  A third name `v` is accepted only in `i,j,v`.
- **Failed attempt.** Refusing only a first column of distinct values caused this bug.
- **Cost.** A weighted list under an ambiguous header, such as `id,neighbor,value`, is refused until the header is renamed or deleted.
- **Test.** `Parsers.RefuseAnIndexColumnWithOrWithoutRepeatedValues`

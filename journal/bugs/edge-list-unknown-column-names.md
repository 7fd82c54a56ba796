# Row numbers under unknown column names were read as vertices

- **Found by.** A model that tested [the check of the header](edge-list-header-misjudged.md).
- **Symptom.** A numbered triangle under `Nr,Von,Nach` gave the optimum 2 for 3.
- **Cause.** Only English names were recognized, and any other header passed.
- **Fix.** If no name shows that the vertices come first, a first column of distinct values is refused as ambiguous. The rules for known names still apply first.
- **Failed attempt.** Any two single letters, or `target` in second position, first counted as proof. A model showed that `n,i,j` and `no,target,source` passed.
  Then the prefix `source` alone did, and another model showed that `source_line,parent,child` passed.
- **Cost.** A weighted list under unknown names is refused if no first vertex repeats. Such a graph has no clique above 3 vertices.
- **Left open,** until [the columns were declared](../edge-list-columns.md). With repeated row numbers under unknown names, with names such as `V1,V2,V3`, or without a header, the same bytes are an ordinary weighted list, which the manual accepts.
- **Test.** `Parsers.RefuseRowNumbersUnderUnknownColumnNames`. `Parsers.RefuseRepeatedRowNumbersUnderUnknownColumnNames` is the expected failure.

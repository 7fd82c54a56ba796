# A commented header hid a column of row numbers

- **Found by.** A model that tested 58bb214.
- **Symptom.** Numbered rows under `# id,source,target`, as NumPy's `savetxt` writes it, or under `'id','source','target'`, gave the optimum 2 for 4.
- **Cause.** Of the comments, only the first line was checked, and only for a column named `#`. Single quotes stayed in the names.
- **Fix.** Every `#` or `%` comment above the first row is checked for an index name before the names of two vertices. Single quotes are dropped.
  `edge id source target` falls under [the rule for unknown names](edge-list-unknown-column-names.md).
- **Failed attempt.** The first version took the tab-separated comment `# vertices: 4` for a header. A model found that.
- **Cost.** A weighted list below a comment such as `# edge u v` is refused until that line is deleted.
- **Test.** `Parsers.RefuseAnIndexNameInACommentOrInSingleQuotes`

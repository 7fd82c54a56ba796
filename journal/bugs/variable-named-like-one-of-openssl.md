# A static variable with the name of one in OpenSSL was not checked

- **Found by.** A model that wrote none of the code.
- **Symptom.** `make_search` set a global `m`, `data` or `base` to a different value on each node, and the job exited 0.
- **Cause.** The check skipped every variable whose name occurs in the archives of OpenSSL or of the compiler, whose threads may change theirs.
- **What failed.** Binding and size do not suffice, because mold makes every global of an executable local, and `base` is an `int` in libcrypto too. A marker variable in the checking layer
  came after libssl in link order, so correct programs were sometimes refused for `ssl3_ciphers`.
- **Fix.** A local variable is skipped only if its name and size match, and it follows this library's first local variable in the symbol table.
- **Limit.** A user's archive that is linked after this library can still have a variable of the same name and size.
- **Test.** `test_variable_with_the_name_of_one_in_a_dependency_is_checked`

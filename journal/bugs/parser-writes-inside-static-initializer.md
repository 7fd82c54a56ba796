# A parser's write inside a static initializer is lost

Found by the model that [ported three recursions](make-root-fills-static-variable.md).

- **Symptom.** 1 for 4096.
- **Cause.** The check of the parsers exempted all writes between `__cxa_guard_acquire` and `__cxa_guard_release`.
- **Fix.** It exempts only the variable of that guard, which it finds by the mangled name. A stripped executable still exempts all.
- **Cost.** `static const bool is_ready = fill_table();` in a parser is refused, even if the tasks reach it too. The message says to fill that table in `main`.
- **Test.** `test_parser_that_writes_inside_a_static_initializer_is_refused`

# An `auto` parameter lost its update (open for a private member of a final class)

Known from [the design of optional members](../optional-members.md).

- **Symptom.** `void visit(const State&, auto result)` compiled, and counted nothing.
- **Cause.** The test for a copy passes `{}`, from which no `auto` is deduced.
- **Fix.** A class is passed as an rvalue, and then as an uncopyable derived class: only a copy accepts the first and rejects the second. An integer is passed as a bit-field, which binds to no mutable reference. This covers
  `visit`, `make_next_child`, `make_next_move`, `apply_move`, `undo_move` and a fold's `combine`, but no floating-point number or final class.
- **Open.** A private member of a final class. Access control is part of every expression that names it, so only an ambiguous look-up in a derived class shows it. Refusing `final` would break correct programs.
- **Cost.** None at run time.
- **Tests.** `mistakes.cpp`; `Options.PrivateStaticMemberOfAFinalClassIsRefused` is an expected failure.

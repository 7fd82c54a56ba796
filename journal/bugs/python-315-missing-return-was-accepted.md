# A `make_children` without `return` was accepted on Python 3.15

**Found by** the tests of the package, on Python 3.15.1.

**Symptom.** The search ran with only its root, instead of raising a TypeError.

**Cause.** The check looked for `LOAD_CONST`, and that version loads None with `LOAD_COMMON_CONSTANT`.

**Fix.** It accepts both instructions.

**Cost.** None.

**Test.** `test_method_without_an_effect_is_refused`, on Python 3.15.

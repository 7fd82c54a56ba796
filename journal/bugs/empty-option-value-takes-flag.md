# `--name=` took the next word as its value

**Found by.** A model that tested e13a3b1.

**Symptom.** `--label= --double` ran with the label `--double` and without the flag.

**Cause.** CLI11 does not tell `--name=` from `--name`.

**Fix.** Before parsing, such a word becomes `--name` and an empty word, if it names an option that takes a value and is not
itself a value. The `lifeline` tool shares that code.

**Cost.** None.

**Test.** `test_empty_option_value_does_not_take_the_next_word`

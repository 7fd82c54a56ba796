# A dataclass was refused for an attribute that held the value of its class

Found by a model that tested c87a65d0. No release has it.

- **Symptom.** A `TypeError` for a witness whose `_gap` was the NaN of its class.
- **Cause.** An attribute that cannot travel raised if the class had any value for it.
- **Fix.** It raises only if that is another object.
- **Cost.** None.
- **Test.** `test_attribute_may_hold_any_value_of_its_class`

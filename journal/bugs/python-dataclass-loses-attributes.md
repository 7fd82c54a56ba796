# A dataclass in a result lost the attributes that are no fields

Found by a model that tested dc1d2e01.

- **Symptom.** The witness of the optimum -6.0 had the energy 0.0 of its class.
- **Cause.** Only the fields were converted.
- **Fix.** Other attributes travel too if they are plain data, and are not compared. One that cannot travel raises a `TypeError` if the class has a value for it, and is otherwise absent, so a parent or a model stays out of each witness. Keys, attributes with `hash` in their names and the data of the search are left out: the first version returned a worker's cached hash, and copied a matrix into each item.
- **Test.** `test_dataclass_keeps_the_attributes_that_are_no_fields`, `test_attribute_that_would_return_with_the_value_of_its_class_is_refused`

# Each round and instance compared the whole search

Found by a model that wrote a materials scientist's scripts for e1c5197e.

- **Symptom.** 2,000 instances took 17 s, against 3 s in 0.4.0.
- **Cause.** Each set-up call compared all data twice, to find its changes.
- **Fix.** It follows only the attributes that the called code names, from the search, the variables, the closures and the round. Data that it names is still compared, which has an expected failure.
- **Cost.** None. [The journal](../python-every-task.md) has the times.
- **Test.** `test_round_does_not_inspect_data_that_no_set_up_method_names`, `test_change_through_another_name_of_an_attribute_is_refused`

# A feasible witness in another order was refused like an infeasible one

Found by a model that tested 4558818.

- **Cause.** The solvers' `evaluate_witness` returned nothing for items that do not ascend, and for spins that start with -1.
- **Fix.** It throws an error that states the rule. Accepting such a witness would put a second form of one solution into a list.
- **Cost.** None.
- **Test.** `test_witness_in_another_form_is_refused_with_the_rule`.

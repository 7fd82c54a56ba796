# A bag of one long range exhausted the memory

Found by a model that tested e13a3b1.

- **Symptom.** A `Bag` of 16 bytes whose `size()` was the length of its range took 301 MiB for 10^9 integers, and over 3 GiB for 10^10.
- **Cause.** A bag was cut into chunks of 8 KiB by an estimate of at least one byte per entry, and each chunk reserved that much.
- **Fix.** A user's bag that seems too large is encoded once before it is cut, and the bytes per entry may be a fraction. The same search now takes
  15 MiB at any length.
- **Rejected.** A fractional estimate alone is wrong for the root bag, and after a task has added a long range.
- **Cost.** One more encoding of a user's or skeleton's bag each time it exceeds about 16 KiB. Stacks of tasks are not affected.
- **Test.** `test_bag_of_one_long_range_needs_little_memory`.

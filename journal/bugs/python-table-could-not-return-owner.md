# Table.find failed for a claim by a dataclass

**Found by** a model that tested 4558818.

**Symptom.** `find` raised a TypeError for a key that a dataclass had claimed.

**Cause.** An owner is stored as a key, which omits the list of the fields that are not compared. The decoder required it.

**Fix.** Those fields get their default, or None.

**Cost.** None.

**Test.** `test_table_returns_the_owner_of_a_claim`.

# A joiner of a lost run was evicted from the next

**Found by** a model that killed five of seven nodes and started five replacements at once.

**Symptom.** In 16 restarts, 10 healthy replacements were evicted as exited, up to three within 150 ms. Each then joined under a second id.

**Cause.** A joiner's first request named no run. It repeated the request to a survivor, which had gone on to the next run and admitted it there. The joiner's session
belonged to the lost run, so it ended, and with it the admitted identity.

**Fix.** A joiner with the job directory names the run whose summary it has checked, as a rejoining node already did. The check after the admission is deleted.

**Cost.** None measured. Such a joiner learns of the next run from the directory, as it did when it had no survivor to ask.

**Test.** `test_joiner_of_a_lost_run_is_admitted_to_the_next_only_once`

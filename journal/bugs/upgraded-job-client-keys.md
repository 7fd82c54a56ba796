# A client named other objects than an upgraded job

Found by a model that tested e13a3b1.

- **Symptom.** In a job from release 0.1.0, a client read 0 for 100 under the keys `Int128{5}` and -0.0, and its additions missed
  the result.
- **Cause.** Only nodes learned that the job keeps the names of version 1.
- **Fix.** When a name depends on the key version, the process asks the job through its `Client`. It records for which versions
  its names are valid, and a client whose job has another one throws before its next operation. That covers a reference which was
  constructed before any client. A founder applies the same check to static references.
- **Cost.** One request, in a client that has such a name.
- **Test.** `test_client_uses_the_names_of_an_upgraded_job`.

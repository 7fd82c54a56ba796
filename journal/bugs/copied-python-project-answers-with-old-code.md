# A copied Python project answers with the old code

Found by a model that tested 4558818.

- **Symptom.** After `cp -r` and an edit of the copy's module, `run` gave 512 for 1536.
- **Cause.** The check hashed the files at the stored paths, and the nodes imported from the stored `sys.path`. Both were the original's.
- **Fix.** The caller's hashes are compared by module name, and the import path comes from each call.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_copied_project_is_refused_with_an_edited_module_and_resumes_without`

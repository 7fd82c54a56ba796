# A leave failed a job whose tasks chose that node as a home

- **Found by.** A model that tested with real processes.
- **Symptom.** After one SIGTERM, the job failed with `unknown_node`.
- **Cause.** Only set-up code ignored a departed home.
- **Fix.** Only clients get that error.
- **Cost.** A task that names a node that never existed gets no error either.
- **Test.** `DepartedHome.SendsTheCallOfATaskToThePool`.

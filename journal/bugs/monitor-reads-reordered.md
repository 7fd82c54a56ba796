# A monitor's reads took effect out of order

- **Found by.** A model that checked a record of clients' requests.
- **Symptom.** After an outage of its link, a monitor read 2908 and then 2768 from a growing counter.
- **Cause.** A monitor's batches have no session. A lost batch was repeated after the later ones had been executed.
- **Fix.** A monitor that repeats a batch repeats all later ones with new request ids, and discards their earlier results.
- **Cost.** Up to three further batches of reads for each lost one.
- **Test.** `LargeReplies.ReadsOfAMonitorKeepTheirOrderIfRequestsAreLost`

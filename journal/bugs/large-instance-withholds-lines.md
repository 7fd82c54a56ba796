# Large results of running instances withheld the lines of others

**Found by** a model that tested 4558818.

**Symptom.** Beside two running histograms of 150,000 bins, small instances had no line after 45 s.

**Cause.** A report was filled in index order up to 4 MiB, with the partial results of running instances, and the next one waited 4 s for each MB.

**Fix.** A report has every ledger, but results above 1 KiB only up to 128 KiB. Once the ledger of an instance cancels, the next wave requests its result, together with the list of the stored lines.
Lines, requested results and ledgers have separate budgets, whose first item may be large. A report whose lines were stored causes no pause.
Giving ended instances precedence within one wave is not enough: no single node can tell that a split instance has ended.

**Cost.** The line of a split instance with a large result takes one more report. `status` omits the bounds of instances whose results are not in the report.
An instance with over 32 MiB on one node still gets its line at the end of the job, since the network thread copies the lines; the limit was 4 MiB.

**Test.** `InstanceReport.HasALargeResultOnlyOnceItsInstanceHasEnded`, `test_instance_gets_its_line_while_large_ones_run`.

# A takeover deleted the saved solutions that a backup had restored

**Found by** a model as tester, with real processes.

**Symptom.** A backup of an interrupted move of the saved lines was extracted over a later state of that move. The run installed a partial file
with a hole, deleted the backup's intact `rest-M`, and failed.

**Cause.** Two files `rest-M` shared the older `target`. The takeover completed them in the order of the listing without a check, and deleted
each once the run had any partial file.

**Fix.** R131: it checks the lines before it continues a move or deletes its file. If the run's partial file is damaged, it copies the lines of
an intact move. That replaces the check of the size of `rest-M`.

**Cost.** One more read of the saved lines after an interrupted move. The files of a rejected move stay until the job finishes.

**Test.** The three tests `SolutionFile.R131*`.

# A schedule with CR line ends was ignored, and encodings were not named

Found by a model that tested 4558818.

- **Symptom.** A job ran without its scheduled faults, since the first comment extended to the end of the file. A token with a byte order mark "differed", and a witness or schedule in UTF-16 gave an error about its first bytes.
- **Cause.** Five readers each handled some of these forms.
- **Fix.** All use `decode_text_file` and `take_line`. UTF-16 is refused by name, and not converted.
- **Cost.** A token file that starts like a compressed or UTF-16 file is refused, which can happen to raw random bytes.
- **Tests.** `test_text_files.py`, `Schedule.CommentEndsAtEachKindOfLineEnd`.

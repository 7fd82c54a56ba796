# A weight in the first column was read as a vertex

- **Found by.** A model that tested 58bb214.
- **Symptom.** An edge list with integer weights under `weight,start,end` gave a wrong optimum.
- **Cause.** The header was checked only for a column of row numbers.
- **Fix.** A header with the name of a weight in one of the first two columns is refused.
- **Cost.** None.
- **Test.** `Parsers.RefuseAWeightColumnBeforeAVertexColumn`

# F1: slow walkers oscillated until a distant queue had gone

- **Found by** the evacuation tester and the stragglers tester (models). The latter wrote the first fix.
- **How it showed.** A few dozen slow pedestrians of the metro of 5 million paced empty streets for up to 110 minutes, and decided the time of the last person.
- **Cause.** A walker scaled the delay beyond a passage by its speed. That delay is mostly the walk to another exit, which so was cheaper beyond a passage than in the walker's room.
  The nearest passage always won, which is the one just crossed.
- **Fix.** The factor is at least 1. A slow walker discounts only the wait at its next passage.
- **Failed attempt.** Discounting the tolls of the next 16 passages as well left 164 stragglers in the metro of 20,000, against 97.
- **Cost.** A slow walker avoids a distant queue as a typical one does, although waiting could be faster for it.
- **Test.** `ProgressTest.NobodyCirclesInHalls`, `NobodyCirclesInAField` and `NobodyCirclesInStreets`.

# R17: a source among trapped people delayed the end of a run

- **Found** in release 6e5e9a0; the finder is not recorded.
- **Symptom.** With every exit closed, 500 births on 4 m² end as `trapped` after 2,818 s. 169 are born in the first 300 s, and 16 later.
- **Cause.** Trapped people step aside for an overdue birth. Now and then that frees a spawn point, and each birth restarts the stall timeout.
- **Considered.** Not counting such births as progress would end a run while people still appear, so it was not built.
- **Attempt.** If trapped people do not step aside, such a run ends after 960 s instead of 2,658 s. But only 16 of 500 are born instead of 185, and with an exit
  that opens at 120 s the evacuation takes 239 s instead of 226 s. That changes right results to save computing time, so it was not kept.
- **Fix.** A spawn point counts how long it has been blocked, and after about 30 s evicts no trapped pedestrian. Four such runs end after 1,021 to 1,073 s
  instead of 3,686 to 4,521 s. With the exit opening at 120 s, their times differ by at most 2 s.
- **Cost.** In those four runs 12 to 15% fewer are born, and count as unborn instead of trapped. `not_evacuated_count` is the same.
- **Test.** `StallRule.ARunWhoseSourceTrappedPedestriansBlockEndsSoonAfterTheStallTimeout`.

# R17: a source among trapped people delays the end of a run (open)

- **Found** before this round; the list of known bugs does not say by whom.
- **Symptom.** With every exit closed, 500 births on 4 m² end as `trapped` after 2,818 s. 169 are born in the first 300 s, and 16 later.
- **Cause.** Trapped people step aside for an overdue birth. Now and then that frees a spawn point, and each birth restarts the stall timeout.
- **Considered.** Not counting such births as progress would end a run while people still appear, and not stepping aside would delay births
  behind a temporary closure. Both change counts that are right in order to save computing time, so neither was built.
- **Test.** `KnownIssueTest.ARunWhoseSourceTrappedPedestriansBlockEndsSoonAfterTheStallTimeout`.

# `report` omits the densities of a run that is deleted meanwhile

**Found by** a tester's recorded load (a model), and in 4 of 150 races.

**Cause.** `has_stored_state` took every `InputError`, also that of an unknown run, for a run that stores only digests. The report then had no densities, and exit status 0.

**Fix.** It reads the run's progress after the layout, outside the handler, so a deletion gives status 2.

**Test.** `RunReader.ADeletedRunIsNotTakenForOneWithoutStates`.

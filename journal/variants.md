# Starts, patches and studies of several worlds

## A start is a tick in the definition

Closures are a sorted list of events, from which the routers build their states. A start could have been another kind of entry, which each of those readers must then skip. It is instead
one tick per object, and rules read it only through `find_start_tick`, which hides a later one. Two definitions share their states up to the earlier of two different ticks.
The test that repeats each step with a model that knows no later event also moves the later starts.

## A patch merges trees, not specs

The merge works on the YAML tree, before any section is read. So a new section is patched with no code of its own, and a patched scenario gets every check. Only lists of objects with
an `id` merge. Merging mappings too would combine `{uniform: ...}` with `{normal: ...}`, or a `file` with inline GeoJSON. The lines of included files are numbered after the scenario's, so that
one integer still locates any error. The same merge gives `base`, which the design lacked: without it, a plan beside an import of 2,115 roads is an edit of that import.

## Agents keep their IDs

Random attributes are keyed by ID, so a pair of runs is paired only if IDs are kept. Consecutive numbering would shift every cohort after one whose count changes. Renumbering a grown cohort
whole is simple, but loses the pairing of the very group that the variant is about. A cohort therefore has two ranges, and a placement run that crosses their border is split.
Cohort indices are not kept, so results are matched by name.

With gates of 5 m instead of 4 m for 6,000 people, the hand calculation saves 56 s; a test requires that within 15%.

## Districts are ranked by persons

A patch from 100% to 50% cars turns 600 agents into 1,500 for the same 2,400 persons, so the agents' times and counts do not compare. A district's verdict and ranking use
persons. The agents' figures stay in `study.json`.

## The cost of a real district

One run of `docs/porto-alegre.md` of commit d0949bd0 takes 1,018 CPU seconds, and one of its cars alone about 110. So the 40,000 pedestrians, and their crossings with the cars, are
nine tenths of the cost. A profile of 12 s at the peak (38,000 agents) is flat: `append_sweeps` has 6.9%, `classify_movers` 4.6%, `Crossings::load_vehicles` 3.6% and `build_grid` 3.5%.
The median pedestrian of the west leaves the zones at 2,422 s but reaches an exit at 3,686 s, so much of that time is spent in the import's margin, which only the cars' queues need.
Exits for pedestrians at the zones' border should save a large part of it; that has not been tried.

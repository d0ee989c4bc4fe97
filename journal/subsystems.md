# Extension points of the model and of the scenario parser

**Problem.** `Model::step_entities`, `RunRules` and `congestion_table.cpp` named each rule, and `rules.h` and the rules included each other. Exit counters were
spawn points that three places told apart by their ID. One class of 400 lines parsed every scenario section.

| Question | Options | Choice |
| --- | --- | --- |
| How the core calls a subsystem | Templates over a tuple; virtual calls | Virtual calls. There are two per subsystem and batch, not per entity |
| How a subsystem finds another's data | Named members in the core; slots typed by the subsystem | Slots: `get_subsystem<T>()`, `get_buffers<T>()` and `get_section<T>()`. The core then includes no subsystem |
| Order | One call per subsystem; two phases | Two phases. Admissions and spawn clearances need the neighbour grid, and the pedestrians' move needs both |
| A full exit closes routes | The exits' section is loaded first; a hook | `list_section_events`, from which the core builds the table's router. Hazards need the same |
| The class of an entity | A table by cohort in the catalog; ranges of IDs | Ranges of IDs. A stored tick stays readable without its world or a new catalog version, and counters have no cohort |

The golden digest did not change. What remains coupled: the pedestrians' step calls doors, exits and vehicles directly, per block, because a virtual call there
would be on the critical path; and the pedestrians' first phase lists the other entities for everyone, because its SIMD pass reads them all anyway.

The model version was a hand-written list of files, which omitted `plane_geometry.h` and `bytes.h`. It now follows CMake's link graph. That includes a few files
that the step never calls, such as the triangulation, so an edit there needlessly ends forks of earlier runs; the opposite error gives wrong results.

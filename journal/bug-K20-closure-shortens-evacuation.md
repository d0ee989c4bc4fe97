# K20: closing a way can shorten an evacuation (open)

- **Found by** the developers, with `benchmarks/road_closure_sweep.py` and `benchmarks/route_choice_sweep.py`.
- **Cause.** Everybody minimizes their own time, which includes Braess's paradox ([vehicle-routes.md](vehicle-routes.md) has the variants tried).
- **Attempt.** None in this round: a fix is another objective for the route choice. Of networks 201 to 225, two are above a ratio of 1.1.
- **Test.** `tests/known_issues/test_route_choice.py` runs network 225 (949 s, and 855 s with one road closed), and is expected to fail.

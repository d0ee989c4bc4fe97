# A bystander can keep a car from re-entering

Open. A birth or a re-entry waits while a pedestrian is within one step of its body (`reach_profile`), which extends beyond its rear. Pedestrians step aside only within
its claim (`lane_profile`), which does not. So one who stands just behind it, such as a trapped one, blocks it for as long as it stands there.

It was seen with buses, for which `Crossings::evade_claims` now tests both profiles ([carriers.md](../carriers.md)). Cars run the same code without that test:
in `KnownIssueTest.SomebodyWhoStandsJustBehindACarStepsAside`, a pedestrian 2.8 m behind a car's centre prevents its birth. At 2.6 m and at 3 m, the car appears.
A rider of a shuttle blocks it for only 30 s. Removing the condition `is_bus()` there applies the fix to them, and changes the digests of runs in which cars and pedestrians meet.

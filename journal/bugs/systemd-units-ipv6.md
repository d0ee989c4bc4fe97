# The systemd units could not form a cluster over IPv6

**Found by** the second operator tester (a model). No node or client could connect.

**Cause.** The units bound `0.0.0.0`.

**Fix.** `THRONG_LISTEN` sets the address. The units also disable systemd's limit on restarts.

**Cost.** None.

**Tests.** `tests/cluster/test_systemd_units.py`, which runs a unit's command without systemd.

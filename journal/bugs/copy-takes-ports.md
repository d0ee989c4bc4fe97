# A copy that starts together with its original can change the original's ports (open)

- **Found by:** the tester of [the port reservation](port-reserved-twice.md) (a model). It is a regression of that fix.
- **How it showed:** Some ports changed in 2 of 57 simultaneous starts. With the copy's `bind` delayed, the URL did too. `cluster up` prints the new one, and no data is lost.
- **Cause:** `reserve_own_ports` reserves a copy's stored ports so as not to choose them again, and that now excludes the original's reservation.
- **Fix:** None was tried. The copy could choose other ports without reserving those. The earlier fault failed the start, so its fix is kept.
- **Test:** None; it is a race.

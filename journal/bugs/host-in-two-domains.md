# A host counted as two failure domains

- **Found by:** the simulator, with seed 350.
- **How it showed:** The leader reported no missing copy, although records were on three hosts of one zone, and zones were in use.
- **Cause:** The only working node outside that zone had no label, and shared its host with a quarantined node that had the zone's label and a copy. The first made its host a domain of its own, which the second did not belong to.
  So the copies were not separated, and no host qualified for another.
- **Fix:** A node outside the working ones has the domain of its host's working nodes, also if those have no label.
- **Test:** `FailureDomainsTest.ANodeThatIsNotListedSharesTheDomainOfItsHost`.

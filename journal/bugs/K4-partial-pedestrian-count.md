# K4: a vehicle read an incomplete count of pedestrians

- **Found by** comparing the city of 30 million with its reference, which differed from tick 1234 on ([scale-out.md](../scale-out.md)).
- **Cause.** A vehicle that had already stopped skipped the remaining pedestrians, also in the step in which its stall count
  saturated. That step reads their number, so the deadlock count depended on their order.
- **Fix.** Commit ad82ead, which had no test.
- **Test.** `VehicleRanges.AVehicleCountsAllPedestriansInTheStepInWhichItsStallCountSaturates` puts 64 and 65 pedestrians before such
  a vehicle. It fails with ad82ead reverted.

At commit 7735fa4, `generate city --agents 5000000 --surge 2000000` with `run --nodes 64 --threads 1 --ticks 1900` had the reference's digests.

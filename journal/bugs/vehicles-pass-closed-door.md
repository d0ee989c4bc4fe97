# Vehicles drove through a closed door

- **Found by** the clients tester (a model).
- **Symptom.** With the only gate of a yard closed, its 30 pedestrians were trapped, and all 20 cars left through it and counted as evacuated.
- **Cause.** The road network did not know doors.
- **Fix.** `add_door_streets` makes the metre of a road at a door a street of its own, which closes with the door. Vehicles wait or turn round before it.
  Closing the whole road instead would let those on it drive through, and would stop births and arrivals before the door.
- **Cost.** Such a door is a junction while it is open too. The documents now say that doors count only pedestrians, and that a closed road stops only vehicles.
- **Limit.** A door that misses the road's centre line stops no vehicle.
- **Tests.** `RoadDoors.*`. `VehicleProperties.NarrowStripsAlongLanesEmpty` expected vehicles to pass a closed door. Its door now has a gap of 4 cm at the centre line,
  with the same seeds and expectations. With the whole door and a temporary closure, 500 seeds passed too.

# The district with an underground station, lifts in both directions and three shuttles. The flood reaches a stop.
base: district.yaml
duration: 150
levels:
  - {id: platform, elevation: -5, walkable: "POLYGON ((320 166, 400 166, 400 174, 320 174, 320 166))"}
  - id: terrace
    elevation: 8
    walkable: "MULTIPOLYGON (((180 24, 230 24, 230 44, 180 44, 180 24)), ((320 24, 350 24, 350 44, 320 44, 320 24)))"
connectors:
  - {id: stairs, from: {level: ground, edge: [[340, 156], [343, 156]]}, to: {level: platform, edge: [[340, 166], [343, 166]]}}
  - {id: lift-down, kind: lift, capacity: 3, travel_time: 3, dwell: 4,
     from: {level: ground, edge: [[360, 156], [361.5, 156]]}, to: {level: platform, edge: [[360, 166], [361.5, 166]]}}
  - {id: lift-up, kind: lift, travel_time: 2, dwell: 3,
     from: {level: platform, edge: [[375, 166], [376.5, 166]]}, to: {level: ground, edge: [[375, 156], [376.5, 156]]}}
zones:
  - {id: terrace-west, level: terrace, area: "POLYGON ((190 24, 200 24, 200 30, 190 30, 190 24))"}
  - {id: terrace-east, level: terrace, area: "POLYGON ((330 24, 340 24, 340 30, 330 30, 330 24))"}
  - {id: west-stop, level: ground, area: "POLYGON ((158 150, 170 150, 170 156, 158 156, 158 150))"}
  - {id: middle-stop, level: ground, area: "POLYGON ((250 144, 262 144, 262 150, 250 150, 250 144))"}
  - {id: south-stop, level: ground, area: "POLYGON ((300 90, 306 90, 306 102, 300 102, 300 90))"}
  - {id: forecourt, level: ground, area: "POLYGON ((345 150, 358 150, 358 156, 345 156, 345 150))"}
exits:
  - {id: highway, level: ground}
  - {id: school, level: ground}
  - {id: hub-1, level: ground}
  - {id: hub-2, level: ground}
  - {id: terrace-gate, level: terrace, area: "POLYGON ((330 43, 334 43, 334 44, 330 44, 330 43))"}
  - id: train
    level: platform
    area: "MULTIPOLYGON (((335 173.5, 337 173.5, 337 174, 335 174, 335 173.5)), ((352 173.5, 354 173.5, 354 174, 352 174, 352 173.5)),
      ((370 173.5, 372 173.5, 372 174, 370 174, 370 173.5)))"
    capacity: 25
    timetable: {start: 20, headway: 25, dwell: 12}
roads:
  - {id: avenue, level: ground}
  - {id: south-street, level: ground}
  - {id: north-street, level: ground}
  - {id: quay, level: ground}
  - {id: first-street, level: ground}
  - {id: second-street, level: ground}
  - {id: school-street, level: ground}
  - {id: fourth-street, level: ground}
  - {id: busway, level: terrace, line: [[150, 20], [380, 20]]}
measurements:
  - {id: cordon, level: ground}
  - {id: middle, level: ground}
  - {id: centre, level: ground}
shuttles:
  - {id: line-1, count: 3, capacity: 12, from: [200, 150], stops: [west-stop, middle-stop], to: forecourt, dwell: 15}
  - {id: line-2, count: 2, capacity: 8, from: [300, 60], stops: [south-stop], to: forecourt, dwell: 10, start: 15}
  - {id: line-3, count: 3, capacity: 6, from: [170, 20], stops: [terrace-west], to: terrace-east, dwell: 8}
profiles:
  - {id: wheelchair-user, speed: 0.9, radius: 0.4, step_free: true}
households:
  - id: residents
    level: ground
    modes:
      - {id: car, share: 0.2}
      - {id: walk, share: 0.5}
      - {id: bus, share: 0.2, shuttle: line-1, exits: [train]}
      - {id: rail, share: 0.1, exits: [train], fallback: false}
groups:
  - {id: commuters, level: platform, area: "POLYGON ((321 167, 399 167, 399 172, 321 172, 321 167))", count: 90, exits: [train]}
  - {id: care-home, level: ground, area: "POLYGON ((301 70, 306 70, 306 110, 301 110, 301 70))", count: 20,
     profile: wheelchair-user, shuttle: line-2, exits: [train]}
  - {id: clinic, level: ground, area: "POLYGON ((362 152, 400 152, 400 156, 362 156, 362 152))", count: 12,
     profile: wheelchair-user, exits: [train]}
  - {id: riverside-riders, level: ground, area: "POLYGON ((157 152, 200 152, 200 156, 157 156, 157 152))", count: 50, shuttle: line-1}
  - {id: terrace-riders, level: terrace, area: "POLYGON ((181 25, 229 25, 229 43, 181 43, 181 25))", count: 60, shuttle: line-3,
     exits: [terrace-gate]}
sources:
  - {id: arrivals, alight_from: train, count: 40, per_arrival: 8}
  - {id: step-free-arrivals, alight_from: train, count: 10, per_arrival: 2, profile: wheelchair-user}
remove: [fewer-cars]
variants:
  - {id: lift-fails, events: [{time: 31, close: lift-down}, {time: 90, open: lift-down}]}
  - {id: line-closed, events: [{time: 44, close: line-3}]}
  - {id: late-train, events: [{time: 33, start: train}]}
  - {id: train-closed, events: [{time: 48, close: train}, {time: 101, open: train}]}
  - {id: late-buses, events: [{time: 40, start: line-2}]}
  - {id: more-buses, patch: {shuttles: [{id: line-1, count: 6}]}}

# Keeping a failure of the simulator

**Problem.** A failure was kept as its seed's number. All of a run's draws came from a few shared streams, so one more message anywhere changed every later fault.
[A real bug](bugs/restarted-leader-serves-deleted-records.md) vanished in that way, unfixed, and tests that expected a seed to fail broke with unrelated changes.

## The design as built

A `FaultSchedule` has three parts.

| Part | Decides | Why it outlasts a change of timing |
|---|---|---|
| The seed and kind | The layout, which clients there are, and the length of each phase | Those are drawn from dice that no event touches |
| The steps | Each fault and operator's command, with a seed of its own for the details | A step's time counts from the start of its storm or operator, or from an event such as a partition's second seal |
| The timing | The delays of the network, disks and clients | It does not, so a replay tries several |

`Script` either draws a step or reads it, at the same place in the code. So a run's own schedule repeats it to the trace hash.
Shrinking removes spans of steps, halving their length. Any removal shifts the timing of the rest, so a try counts if it fails in the same way under one of four timings.

With the mutant `release-unverified`, seed 44 took 25 steps. A minute of shrinking left one, which fails under 3 of 4 timings.
Two real failures, both races with a late append, repeated exactly from their files, but failed under only 1 of 6 timings. One shrank from 21 steps to 3 in 45 s, and was no more robust for it.

## Limits

- A race with one message or request is not in the steps, and fails under few timings. Its shrunk schedule shows what its story needs.
- The disasters of `abandon`, `recover` and `revive` runs follow from the seed, and are not shrunk. Their storms are.
- A change to the phases of `Simulation` changes what a seed means. A replay notices that only if a listed storm or operator is gone.

## Rejected

- **Recording every delay.** It would repeat a run only on the same code, as a seed does.
- **Drawing all steps before the run.** Aimed faults need the run's events, and an operator waits for each answer.
- **Making seeds faster.** The profile of 250 seeds is flat: a sixth is the codecs that the wires check against each other, a tenth `SharedWrites`, and no other method has 2%.

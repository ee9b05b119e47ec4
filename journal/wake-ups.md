# What wakes a switch

## Problem

The reference fabric should take 10 cores at 400 moves/s. It took 15.3 at 83e89df, and 17 after steering and the lab's move flows were added. `wake-up-cost.md` made one wake-up
nearly as cheap as in C, so what is left is their number.

## Count

A temporary patch labelled each wake-up with its first input, and counted system calls. One run of the reference topology and load without faults, at 7b88c80, on an idle guest with 32 cores.
The CPU times are from `/proc/PID/task/*/schedstat` over 10 s.

| role | processes | cores | wake-ups a second | µs per context switch |
|---|---|---|---|---|
| switch | 1,500 | 9.8 | 54 | 104 |
| reflector | 24 | 4.9 | 938 | 141 |
| rack | 24 | 2.6 | 940 | 123 |

| a switch wakes for | a second | carries information |
|---|---|---|
| the active feed | 24.5 | yes; BFD goes out in the same wake-up |
| a frame from a rack | 6.4 | yes |
| a tunneled broadcast | 5.5 | yes |
| **the emulator's timer for a delayed echo reply** | 5.3 | no |
| the standby feeds | 4.3 | only if the active feed has failed |
| a tunneled unicast frame | 3.2 | yes |
| a clock reply | 1.6 | yes, its time of arrival |
| an announcement, or its relay | 1.6 | yes |
| the emulator's timer for a delayed frame | 1.1 | it stands for the wire |
| a timer of the switch | 0.4 | |

Its system calls a second: 65 `recvmmsg`, 45 `sendmmsg` with 163 messages, 54 `epoll_pwait` besides those of the runtime, 35 `timerfd_settime`, 31 stream reads and 3 writes.

**Wrong guesses.** I expected unaligned timers and the Go runtime. The BFD timer fires 0.2 times a second, because the feed's tick of 42 ms falls within BFD's window. In a lab of 250 switches,
a switch had 80.9 context switches and 81.4 polls a second, so sysmon and the collector add none. A first lab, with 50 switches per reflector, showed 8.7 BFD timers a second. Its tick was 37 ms, just short of
the window, and it would have led to a change that the reference fabric does not need.

## Changes

A lab of 250 switches in 2 sites at 200 moves/s, on a loaded host. The two builds alternated twice.

| | before | after both changes |
|---|---|---|
| context switches of a switch, a second | 83.3, 82.9 | 80.8, 79.6 |
| CPU time of a switch, ms/s | 11.3, 12.6 | 10.3, 11.3 |
| the same for a rack process, which has no change that matters | 188, 209 | 178, 202 |

- **The receiver delays liveness datagrams between the switches of one host.** The sender appends the due time, and sends at once. This accounts for the fall in context switches. It removes a cost of the lab, not of
  the product. The simulator and labs on several machines keep the timer, because their nodes share no clock.
- **An idle `Advance` allocates nothing, and most moves nothing.** Three empty messages escaped to the heap at each wake-up. With the lists of pending changes, that was 3.6% of a switch's profile.

The two were not timed apart. Less the drift that the rack processes show, they gain about 5% together.

## Why 10 cores are out of reach

A switch's profile has 24% in `sendmmsg`, mostly BFD, 26% in parking and waking, 14% in its other system calls, and 12% in `Advance`. No function of ours has more than 1.3% by itself.
The 49 wake-ups that remain would take 6.4 cores at the 87 µs of the C program in `wake-up-cost.md`, which has no protocol. The reflectors and racks add 7.5, of which two thirds are in the kernel: a reflector makes
about 2,600 stream writes and sends 4,200 BFD packets a second. The lab's move flows are 2,200 packets a second with up to five wake-ups each, about 1 core by estimate.

| option, not built | estimated gain | why not |
|---|---|---|
| Read standby feeds only when awake anyway | 0.8 cores | A withdrawal on a standby feed would wait up to 50 ms longer, and clock replies and the lag monitor would need exceptions |
| Standby feeds with cursors alone | 1 core | It changes failover, and belongs with the replication protocol |
| A BFD interval and a feed tick of 100 ms | 4 to 5 cores | It doubles the detection time and the move latency |

The first two exclude each other. With the last, about 11 cores would remain.

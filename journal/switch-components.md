# Splitting the switch

`edge.Switch` had 310 methods and one namespace: any of them could write any field. A `link` held state of BFD, aging, limits and captures,
and the sender of routes knew the learner's tasks. [architecture.md](../docs/architecture.md#inside-a-switch) has the result.

| package | lines | methods of its main type; exported |
|---|---|---|
| `edge` | 683 | 38; 28, which are the API of the daemon and the simulator |
| `device` | 166 | 4; 4 |
| `links` | 998 | 54; 40 |
| `paths` | 1,758 | 77; 44 |
| `tenants` | 533 | 24; 21 |
| `forwarding` | 1,047 | 53; 23 |
| `feeds` | 1,133 | 58; 26 |
| `learning` | 2,289 | `Learner` 91; 29. `Prober` 25; 6 |

The code grew from 7,340 lines to 8,580: import blocks of 30 more files, constructors, accessors and their comments.

## Method

Each step first broke its cycles inside the one package. A throwaway program on `go/types` then moved whole files, changed the receivers, exported what
the rest still used, and printed that list. Where the list had a field, the step had a query to move: no other package reads a rack's members or a tunnel's state.

After each step, the logs and histories of 208 seeds had the hashes of its parent commit: 60 default, 18 of eight focuses, and 4 of `dense`. None ever differed.
Random seeds have no third-party switch and no IPv6, so those rest on the tests.

`BenchmarkForwarding`, in million packets per CPU second, three alternating runs on a machine that was busy with other work. Neither allocates.

| | before | after |
|---|---|---|
| `small` | 1.58 to 1.66 | 1.47 to 1.72 |
| `uniform` | 0.92 to 1.07 | 0.87 to 0.99 |
| `egress` | 1.70 to 1.82 | 1.69 to 2.18 |

On the final commit, five more runs had means of 2.30 against 2.15 for `small`, and 1.39 against 1.30 for `uniform`, while one binary varied by up to 60%. Three others were 13% and 21% lower.
The same datagrams without sockets or timers took, at best in six runs, 153 against 131 ns (`small`), 319 against 321 (`uniform`) and 133 against 136 (`egress`).
So the path of a frame shows no loss, but one of several percent in the whole process is not excluded. That needs an idle machine.
The components are values inside `Switch`, and the path of a frame calls no interface between them.

## Cycles, and what broke them

| cycle | chosen | rejected |
|---|---|---|
| A link needs the survey and its rack's members. A rack needs its link for every frame | `paths` imports `links`, which sees it through 5 methods | The reverse puts an interface call on each frame |
| A link that comes up resumes tasks, and a sibling's record resets aging | a function value each | Returning the event to `Advance` would change the order of the probes, and so the traces |
| A merged record starts a reclaim | `RecordLocation` returns the links entered and left | a listener, called for each of 718,000 records |
| The feeds sent tasks | They send a `Route`, which its task cancels. The learner finds the task again by the record's key | an interface per route, with type assertions |
| The flow cache asked the learner for tasks | The root asks, and then tries the cache | |
| Everything asked the feeds whether the mesh is complete | The feeds store the answer in `device.Service` | an interface in four packages |

Four sets of booleans became ordered states: a tunnel's misses, a switch's reachability, a link's delay and a feed's stage. `hasStatus` was derived, and is now a method.
A task's `record` meant the route in one purpose and the aged record in another, and is two fields.

## What resisted

- **`device` is shared mutable state.** Every component embeds it. Only convention keeps all but the feeds from writing `Service`. Its three main booleans stay, because a switch can have a lease without a synchronized feed, and the reverse.
- **The interfaces are not narrow.** The design sketched two or three methods per package, and they have 21 to 44. Most are queries of the data plane and of the operator's commands.
- **Addresses and bindings share a package.** They have the nonces, the probe sizes and the aging schedule in common, and each starts the other's probes. They are two types, with a five-method interface in one direction. They still have two schedulers.
- **Five fields are written from outside:** `Segment.TaskCount` and `BindingTaskCount`, `Link.Usage` and its settings, and `Remote.CopyIndex`. A map in the writer would cost a lookup per record or per frame.
- **The tests stay in `edge`.** They drive a whole switch against scripted peers, so some constants and two counts are exported only for them.

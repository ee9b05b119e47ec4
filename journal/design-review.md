# Design review of the whole tree

A model did this review. Method: a clone detector (5 lines or more), `deadcode`, a type-checker pass for identifiers that
non-test code never reads, the first word of every function name, and reading `cli`, `operator`, `admin`, `daemon`, `web`,
`config` and most of `lab/runner`. The protocol packages were being rewritten and were read only in part.

## Changed

| finding | change |
|---|---|
| `cli` held three audiences in one package, with three ways to print JSON. Many commands had none | `cli/operatorcmd`, `cli/labcmd`, and `cli/result` for `--json` and exit codes |
| `operator`, `web` and `daemon` imported `lab/runner`, and so the checker, to find a socket | `lab/control` is the client of a running lab |
| `lab/runner` also launched processes, reserved ports and locked directories | `lab/machine` |
| `admin` imported the lab for the types of lab-only operations, which put the production API above the lab | they are in `lab/control`; the import test now has `admin` below `lab` |
| The layer table in the docs differed from the test's, and listed three packages twice | rewritten. A test parses every command and follows every link in the docs |
| `deploy ready` and `restart` each had a readiness loop | `admin.Client.WaitUntilReady` |
| Only some commands refused `--rack 0`, each by its own check | one flag type |
| A rack's links were built by its constructor only | the constructor and `Reconfigure` share the code |
| `wire.RackSegments.IsFinal` was never read | it now confirms a changed Hello |
| `session.LastSkipError` was read only by a test | `show peers --json` prints it |
| `driver.Relay` was used only by tests | `node/nodetest` |
| `/v1/lab/locate`, `Session.State`, `multihost.File.Text` and three community kinds were unused | deleted |

Of the clone detector's rows, 10 had two or more statements. They are command declarations, adjacent cases of a type
switch, validation calls and test setup; none shares logic. No file exceeds 400 lines.

## Kept

- `bgp.RouteRefresh.AppendTo` is called only by the tests of three packages. It is the encoding half of a message that we parse.
- `plan.Flow.Fault` and `DestinationRack` are read only by the tests that check the probes.
- Five packages have a `Role` type. The checker's and the wire's must stay independent; `admin`, `scenario` and
  `conditions` could share one.

## Open, in the protocol packages

- `edge.Switch` has 240 methods and 41 fields, in 36 files. The files have one job each, but all share one state. The
  learner, the tunnel monitor and the feeds are candidates for types with their own boundary. `reflector.Reflector` has 130 methods.
- `IsSaturated` and `ShouldDefer` are consulted in 12 files, each with its own postponement rule.
- `edge` starts the same upload from three conditions: a new session, a new bridge, and a remote feed that becomes active.
- `node.MemberInfo.State` and `PeerInfo.State` and `Role` are strings, which callers compare with `LinkState.String()` or literals.
- `edge` and `reflector` use one-letter receivers and variables where the other packages use words. `segment` alone names a tenant segment in both.

## Input files

Each kind of input was rewritten in the ways that editors and web pages change text: 23 to 28 variants each of the switch,
reflector, rack, scenario, inventory, hosts and external-fault files, and 11 each of the two PEM files. None crashed or
was misread. A no-break space was rejected without naming the cause, which the error now does. Reading the code for the
same cases showed that a byte order mark became part of a TCP-MD5 key, which is now refused. An empty scenario is valid,
since every key is optional.

## Without root

Every test ran twice as `nobody` with `-race` on two cores of a shared host, each top-level end-to-end test by itself. None
failed for lack of a privilege; those that need network namespaces skipped. Three failures were regressions of the day: two
outdated expectations, and a `trace` that reported a held packet instead of its drop. The second pass took about 420 s in
the end-to-end package without the skipped tests, so `.ci/run` now raises the 10-minute limit of `go test`.

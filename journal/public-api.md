# The public API

An operator's evaluation needed glue for every integration: copied JSON types, a map from ports to addresses, error texts as codes, and an operator's certificate on each server.

## Where the types live

Every call uses the identifiers and records, and a public package cannot import an internal one.

| option | result |
|---|---|
| Own types in `api`, converted at the boundary | two parsers for a MAC, and a conversion per field that a new field can forget |
| Define them in `api`, with aliases in `fabric` | no import changes, but two names for each type for ever |
| Move `fabric` to `api/fabric` (chosen) | one mechanical commit in 876 files. It also publishes a few helpers, such as `FairQueue`, which are not part of the API |

The state machines now return `api` types directly. `portpolicy.Policy` had to lose its method `Check`, which needs the packet decoder.

## Error codes

0.3 documents a text body and the statuses 400, 403, 404 and 422, so both stay. The code is a header, and a client that accepts `application/problem+json` gets it in the body too.
`application/json` could not select that, because existing clients may already send it. A code is part of the error where that is created, so wrapping keeps it, and no table maps errors to codes.

## Paging

A table is in the order of a hash. Pages in the order of the key would scan a whole tenant segment each: 1,500 scans of 1.5M records for pages of 1,000.
So the pages follow the hash, which every node computes alike, and the cursor is the last key. `/v1/addresses` sorts its result and returns a bare array, so paging has its own path.

## OpenAPI

The file is generated with `go/types`, which needs no registry of operations that could miss one. A generator can be wrong in the same way as its test, so a second test validates the responses of running nodes with an
independent JSON Schema library. The importer for source took 5.7 s, and failed under `-trimpath`; export data from `go list` takes under 1 s.

## Large inventories

With 120,000 rack processes, a command took 4.0 to 4.3 s and 800 MB, nearly all in the YAML tree.

| option | result |
|---|---|
| A cache beside the file, or in the home directory | not built: the first command after each edit stays slow, and a service account may have no writable directory |
| A faster parser for a subset of YAML | not built: a second parser that must agree with the first |
| Locate the entries in the text, and parse the file again with only the candidates | 0.24 to 0.43 s. The 6,000 switches were parsed once per rack |
| Parse only the candidates, and validate them against the switches (chosen) | see [Servers](../docs/servers.md#large-inventories) |

The scan decides no value. A miss or any error leads to the full parse, so messages keep their line numbers. `backup` looks like a command for reflectors only, but sends the list of all racks, so it still parses everything.

`vm update` must reach a VM's inactive and superseded ports, which no table lists. It asked every process, as did `vm list --vni`: 120,000 TLS handshakes, which no faster parser would help.

| option | result |
|---|---|
| Racks announce their inactive ports | exact, but a new record family for one command |
| Ask the racks of the switches that import the tenant segment | exact, but 40 servers per pair of switches, and all of them for a large tenant |
| Ask the racks of the record and of its recent changes, and follow `to_rack` (chosen, above 1,000 processes) | 0.18 to 0.31 s. It misses a port that was attached inactive without `prepare`, or superseded before the reflector's log begins. So it says what it has asked, and `--all-racks` remains |

The source still refuses an update that has missed the destination of a prepared migration. A `vm list` without any filter reads every process, as it must.

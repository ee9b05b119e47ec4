# A dead gateway's prefixes stay while a VTEP's second speaker is absent

A tester (a model) found it by reading. A Go test confirmed it.

**Trigger:** a VTEP has two `speakers`, of which one is down. One of two gateways dies, and the other speaker withdraws a prefix.

**Cause:** the surviving gateway waited for the table of every speaker that some reflector might have. With an incomplete mesh that is any absent one, so it never withdrew the dead gateway's record.

**Fix:** it waits only for the connected speakers (`vtep.hasKnownPrefixes`). A gateway that runs beyond a partition writes its record again, as for any [route that only it has](../external-routes.md).

**Cost:** a switch that reaches only one side of a partition lacks the prefixes of a speaker that has only the other side.

**Test:** `TestAbsentSpeakerKeepsNoPrefixOfDeadGateway`.

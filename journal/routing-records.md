# The records of routing

Routing needs four new kinds of record: networks, subnets, prefixes behind VMs, and routes from border routers. Addresses and bindings each have their own key, digest, codec and collection,
spread over `table`, `replica`, `wire` and `store`. Four more copies of that were not an option.

## Options

| option | why not, or why |
|---|---|
| Families of the replica, per tenant segment | Every switch needs every network, to refuse a frame of one that it does not import. The replica's unit is an imported tenant segment |
| Like attachments: flooded, never stored | An acknowledged network must survive a restart of every node |
| One record type with a typed value, in a table of its own (chosen) | One order, digest and codec serve the session, the store and the link. The exchange is 90 lines |

## No collection

Nearly every lost or revived address in this project came from collecting tombstones. A revived subnet would be worse: it conflicts with the VNI's next owner, and stops that tenant's routing.
So this table keeps its tombstones, and is a plain join. Old disks, backups and switches that were away for a year can all be merged, and a switch may return the table to a reflector that has lost it.

That is only affordable if keys are bounded. Networks and subnets change at an operator's rate. Prefixes and external routes do not, so they are keyed by writer and slot, and a writer reuses its slots.
A key of (VM, prefix) was the first idea. It leaves a tombstone per pod network for ever, and gives two racks one record during a migration, so the source's withdrawal races with the destination's claim.
With a slot per rack the two are independent: a declaration counts while the VM's address is in that rack. That also keeps a later VM with the same MAC from inheriting the prefixes of a dead rack.
The source keeps declaring until its departure ends, because a switch can have the withdrawal before it has the move.

## An empty table costs nothing

Two empty tables exchange no message, and a rack reports only after a switch has asked. The first version had racks report unasked. That broke unit tests which count a rack's datagrams, and would have sent
a new kind of datagram to switches of 0.3. Asking first also leaves the history of every existing seed unchanged.

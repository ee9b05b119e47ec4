# Missed forwarding deadlines that stay open (K49, K50, K52 to K54)

Found by the simulator. A fixer (a model) examined them. No code was changed for them.

| row | result |
|---|---|
| K49, a new session takes five round trips | Its scenario `dial-behind-ended-delay` failed for [another cause](cut-off-switch-sends-on-one-way-link.md), which is fixed. The handshake is unchanged |
| K50, siblings that restart in a control partition do not know each other | `siblings-restart-in-control-partition` fails 12 of 12 seeds. It needs every reflector to lose the attachments, so only the rack knows both switches. An announcement on a second link is a second copy of a gratuitous ARP, which two switches could both flood. A safe repair needs a new link message, with which the rack names the siblings or announces without a frame. It was not built |
| K52, a rack sends on a slow switch without a path | Seeds 3036617 and 14102755 pass at 0e3c786 too. `split` 16016846 still fails: a partition splits the rack, and only the minority's switch reaches the destination. A rack ranks its links for all destinations at once, and the other order would drop the flows to the majority. A repair needs a ranking per destination, which a rack does not know |
| K53, two relays, or a relay without racks | A second redirection would end the argument that no packet visits a switch twice, unless the header lists the path. The endpoint of a switch is known only from its attachments. Neither format was changed |
| K54, a pause over 500 ms at long round trips | Seeds 14011237, 16111571 and 7701274 pass at 0e3c786 too. Paths that fail together are now [tested together](sparse-broadcasts-in-partial-partition.md). A search still takes two to three round trips |

# Replayed hellos and forged datagrams break a sealed tunnel

Found by a tester (a model): a replay of 400 datagrams a second lost 39 of 40 honest ones. In another run, 230 corrupted copies made 5 of 8 delayed datagrams undecodable.

Both had one trigger: on a quiet tunnel, any datagram that no key opens started a handshake. Two of those replace the session of a delayed datagram. And within the round trip of one, an old hello replaced the answered session that the initiator was about to use.

Fix:

- A node with a session first probes it with an empty datagram, and starts a handshake only after 500 ms without an answer. That also repeats a lost confirmation.
- A hello's value begins with the wall clock, as in WireGuard, and an older one displaces no session that was answered in the last 2 s. The limit keeps a clock that has stepped back from locking a node out.

Keeping several unconfirmed sessions was not built: one more recorded hello defeats any number. Neither change alters the format. A node of 0.4 answers no probe, and gets its handshake after the timeout.

Tests: `isolation/replayed_hello_loses_datagrams`, `seal.TestReplayedHelloLeavesAnsweredSession`, `seal.TestForgedDatagramsReplaceNoSession`, `seal.TestPeersWithoutCommonSessionRecover`.

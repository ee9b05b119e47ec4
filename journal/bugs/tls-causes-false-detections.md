# TLS causes thousands of false detections

Found by the measurements of 0.4, and traced by a tester (a model).

**Symptom:** 2,503 to 27,871 false detections in the reference fabric with `tls: true`, nearly all of tunnels that had never had a handshake.

**Cause:** a switch's first broadcast starts up to 1,500 handshakes. Their replies waited in its own data socket, while it repeated the hellos and failed the tunnels.

**Fix:** [late answers](../late-answers.md).

**Tests:** `TestHelloIsNotMissedWhileItsReplyMayBeUnread`, `TestUnreadHandshakeNeitherSteersNorFailsItsTunnel`, `TestBacklogAgeLastsUntilTheSocketIsEmpty`.

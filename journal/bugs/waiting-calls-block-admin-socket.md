# 520 open `/v1/vm/wait` calls block the admin socket

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** no further request was accepted.
- **Cause:** a running handler kept one of the 512 connections, and this one may run for an hour.

## Fix

Waiting calls have their own limit, past which they get status 503. `TestWaitingCallsLockOutNoOtherRequest` shows it. It costs nothing.

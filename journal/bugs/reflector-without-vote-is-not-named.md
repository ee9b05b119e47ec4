# A reflector that does not vote is not named

Found by a reviewer (a model), in the first version of [the vote](../network-calls.md): of three reflectors with one dead and one empty, `backup` waited 20 s and blamed the dead one. Cause: the empty one is in reach, but cannot vote. It also had no reason that said so, so a command could select it although others had a quorum.

Fix: a backup gives up after 4 s while a reflector is out of reach, errors name those that have not voted, and `mesh_unconfirmed` also names a peer without a session. The backup is still refused: the dead disk and the lost one may have had a call. Test: `reflector.TestBackupNamesTheReflectorsThatDoNotVote`.

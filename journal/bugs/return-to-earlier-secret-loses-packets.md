# A return to a lower secret loses packets

Found by a tester (a model).

- **Symptom:** From secret 2 back to 1, 10 to 18 of 3,500 packets were lost.
- **Cause:** Sessions were renewed to the highest accepted secret, so all still used 2 when the nodes dropped it.
- **Fix:** A node prefers the last secret of its list, and the step of a rollout puts the target there.
- **Tests:** `test/bugs/clients/return_to_earlier_secret_loses_packets.py`.

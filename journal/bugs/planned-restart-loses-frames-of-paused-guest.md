# A planned restart loses the frames of a pause within a rack

Found by a tester (a model).

- **Symptom:** Neither device got the 20 queued frames.
- **Cause:** That queue is the agent's, and the handover had only the rack's.
- **Fix:** The handover has the frames and the end of the pause.
- **Tests:** `test/bugs/lifecycle/planned_restart_loses_frames_of_paused_guest.py`.

# A planned restart takes the links down after one was removed or reordered

Found by a tester (a model). 0.4 has it too. Promise: H23.

- **Symptom:** after `config apply` or `retire` had removed any link of a rack but its last, the next `evpn restart` of its process took the other links down, and lost the waiting frames.
- **Cause:** a start numbers the links in the order of its file, and a reload keeps their numbers. `ResumeHandover` resumed only a link with an equal number.
- **Fix:** it finds the link by its peer, and gives it the saved number.
- **Tests:** `operator/restart_after_link_change_loses_frames` and `TestLinksOutlastPlannedRestartInAnotherOrder`.

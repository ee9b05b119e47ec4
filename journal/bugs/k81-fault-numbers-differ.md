# K81: a report gave one fault two numbers

- **Found by:** an independent tester (a model), in the HTML report: the heading said #1, and the timeline below it "fault 0".
- **Cause:** the checker printed the fault's index. The page and `lab fault` count from 1.

## Fix

Timelines count from 1. `check.TestTimelineCountsFaultsFromOne` shows it.

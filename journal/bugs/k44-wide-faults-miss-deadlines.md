# K44 and K46: wide faults miss deadlines at full size

Found by [full-size runs](../wide-faults.md). These ran on 28 cores, beside other work on 4 more. None had a wrong answer.

| run | build | late moves | late withdrawals | worst `recovery_s` | false detections |
|---|---|---|---|---|---|
| `lab run scenarios/site-outages.yaml` | 0e3c786 | 1 | 297 | 8.4 | 256 |
| | 648a646, twice | 2,278; 14 | 395; 762 | 11.1; 8.7 | 1,131; 803 |
| `lab chaos scenarios/bilvane.yaml --duration 60s --seed 1001` | 648a646 | 123 | 532 | 16.0 | 533 |

The late withdrawals that were read follow the pause of many switches, and take up to 720 ms. The late moves that were read are at switches that need over 10 s to restart.

**Open.** Both runs of 648a646 are worse than the one of 0e3c786. That is not traced, and three runs do not separate it from noise. These need a whole machine, so CI has no test.

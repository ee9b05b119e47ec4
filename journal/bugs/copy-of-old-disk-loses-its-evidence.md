# A reflector's copy of an old disk revives deleted addresses

- **Found by** random simulation: `dense` seeds 881000340 and 920001668. Promise: B3. They had been [filed](../campaigns-after-speed.md#the-wrong-answers-of-older-causes) under the proof for records without evidence, wrongly.
- **Trigger:** one reflector restarts from a disk that precedes a collection, and another from an empty one. The second copies the table of the first before either knows the watermark. The record's rack has no link.
- **Cause:** both then set the record aside. The first asks about it with the span in which its disk held it, and the switches deny it. The second asks with the span of its own disk, which is empty, so only the instant of the claim counts.
  That is in a gap if a reflector restarted within a quarter of a retention after it. Nobody can deny that inquiry, so the second merges the record, and the first takes it back.
  A print of each inquiry showed both, 0.2 s apart, with opposite answers of the same switch.
- **Fix:** a reflector remembers each denial until every reflector is verified. It applies those to its own records, and to the others' inquiries.
- **Rejected by reasoning:** to give copied records the verified time of their source. A table also has copies from switches, which no reflector has held for that long, and a denial of one would lose an address.
  A tombstone for each denied record would withdraw a later VM with a lower number.
- **Remains:** the holder of the old disk fails before its inquiry, or decides only after the other has.

| timing streams with a wrong answer, of 10 | before | after |
|---|---|---|
| 920001668 | 8 | 0 |
| 881000340 | 5 | 0 |

Tests: `TestDenialAnswersALaterInquiryWithoutAnOrigin`, `TestDenialDecidesARecordThatIsSetAsideLater`.

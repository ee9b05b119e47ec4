# Restoring a table from the switches

## Problem

A reflector that lost its disk beyond a partition got at most 16,384 copies from each switch before it served, and 1,400 at full size. Random scenarios have
a few hundred VMs, so none reached that bound. With 80,000 VMs on 4 switches, one partition and one empty disk gave 54,999 `lost_addresses`.

The same bound made the 4 s wait for a failed source decide correctness: after it, the reflector had only those copies.

## Options

| option | verdict |
|---|---|
| Every switch uploads everything | Not built. 187 switches × 718,000 addresses per reflector |
| Only the racks that no switch has uploaded | Not built. Beyond a partition that is 11 of 12 sites, from every switch |
| Fetch a tenant segment if a switch counts more addresses | Not built. On an old disk, creations and deletions cancel out |
| Wait for the failed source without a limit | Not built. A dead source would stop the reflector for good |
| One digest per tenant segment, and one fetch per distinct digest | Chosen |

The first fetch of a tenant segment runs alone, and later ones compare buckets. So an address travels about once, and a kept disk fetches only the tenant segments
that changed. The wait for a source now only adds one more table to those that are merged in any case.

## Results

| scenario | before | after |
|---|---|---|
| 80,000 VMs | 2 of 2 seeds fail | 0 of 9 |
| 40,000 VMs (`large-table-only-on-switches.yaml`) | 15,244 lost | none |

I did not measure it at full size.

## Wrong guess

I first stopped waiting for the answers once a complete table had been merged. That table's reflector may have been cut off from the switch: 1 of 61 seeds of the scenario that showed it.

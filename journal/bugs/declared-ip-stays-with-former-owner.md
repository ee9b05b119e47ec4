# A declared IP stays with its former owner

**Found** by CI, once, at c897945c.

**Promise:** H17.

**How it showed:** a standby guest announced the two service IPs that it declares, one of IPv4 and one of IPv6. From 1 s to 2 s later, 40 of 80 datagrams still reached the primary: those of one IP, or of one of the two clients.

**Cause:** not traced. The script then passed 88 of 88 times with that build and with a7c49262, many at once, so a regression is neither shown nor excluded. Not fixed.

**Test:** `test/bugs/forwarding/claimant_takes_ip_of_ips.py`, now an intermittent expected failure.

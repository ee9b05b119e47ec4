# `trace` probes another IP than the traced one

Found by a tester (a model).

- **Symptom:** A working guest was `guest_silent`, and one without the IP passed.
- **Cause:** The probe went to the sender of the guest's last ARP packet, and any frame was its answer.
- **Fix:** The request has the traced IP, and only a frame from that answers. Without one, as for the source or an IP of a prefix, every known IP is probed.
- **Tests:** `test/bugs/clients/trace_probes_another_ip.py`.

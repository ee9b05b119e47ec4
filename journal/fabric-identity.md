# Fabric identity

**Problem.** One reflector was started on a test fabric's store. Its addresses were merged, and its short retention made every reflector discard its table: 200 acknowledged addresses vanished.
Existing files have no identity key, and two fabrics may share an ASN. Those that follow the examples also share their router IDs.

| option | verdict |
|---|---|
| the ASN | not enough: 65000 is in every example |
| a required name | every existing file would stop working, and a copied inventory copies the name |
| an optional name alone | the default would be unsafe |
| a random ID that the first reflector generates and the others adopt | there is no first reflector. Two sites that start, or restart empty, during a partition would get two IDs and refuse each other for good |
| the fingerprint of the certificate authority | absent on loopback, and replacing the authority is a documented operation |
| **the ASN, an optional name, and otherwise the configured nodes** | chosen |

Two fabrics that can reach each other cannot have a node at the same endpoint. So a store records the router ID and endpoint of its reflector, the mesh and the switches, and belongs to a
configuration that has at least one of them. A reflector can move to another host, or replace all of its peers, and keep its store. What remains indistinguishable is an exact copy
in an isolated network, which needs the name. All of this is reasoned; `TestStoreOfAnotherFabricIsRefused` has the cases.

A session needs less. Each end already lists the other's router ID and endpoint, except that `allow` admitted any switch, with every rack. That was also how a removed switch came
back, so `allow` now admits only standard speakers. The name is in the OPEN, and is compared only if both ends have one. A strict comparison would make naming a running fabric an outage.

The identity is a file beside Pebble's, not a key, so that a refusal comes before Pebble touches anything.

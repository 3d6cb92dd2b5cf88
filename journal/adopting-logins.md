# Adopting Kafka's logins, and checking a Kafka first

An adoption took only SCRAM with ACLs, or no logins at all. Most clusters use mutual TLS, PLAIN or OAuth somewhere, often only between brokers.
And an operator learned of each refusal only after installing a cluster, one or two at a time.

## The rule

Only what would change who may do what is refused. `ListenerNeeds` turns the configs of one of Kafka's listeners into the settings that Baton's needs.
The plan compares those with every node's. `baton check-kafka` prints them, and puts the plan's own rules to them, so the two cannot differ.
What Kafka hides is a warning: trust stores, JAAS entries, and OAuth configs that are set for one mechanism.

## PLAIN's users

| Option | Result |
|---|---|
| Hash the JAAS entry's passwords into the catalog | Not built. Kafka keeps them for each listener and apart from SCRAM. So the brokers' password would work on the outside listener, and one name could not have two passwords |
| Refuse, and have clients move to SCRAM | As before. It means redeploying every application |
| **A file for each listener, `plain.users.file`** | The same rules as Kafka's, and nothing secret in the catalog. The passwords stay in a file, as on Kafka, and `baton user` does not list them |

Brokers often use PLAIN without TLS, which a node refused beyond loopback with no way round. `allow.unencrypted.logins` now accepts that for one listener.

## No authorizer

A Kafka with logins and no authorizer lets every user do all, and Baton has no such mode. It gets four ACLs for `User:*` instead, which go if Kafka gains an authorizer.
That needs the word of brokers and controllers alike: a controller checks the changes that brokers forward, and Baton relays those as a super user.

## A check that goes on

Without the metadata log, as with ZooKeeper, the first idea was to stop and say so. But a migration to KRaft takes weeks, and the next refusal would come only then.
So `DescribedKafka` builds the same image from an admin client's answers, and the check names the rules that it leaves out.

ZooKeeper shows in ApiVersions, which needs no rights: only its brokers take LeaderAndIsr.

## Wrong guesses

- **`ssl.client.auth` applies to every listener with TLS.** Beside SASL, only the listener's own setting does. The plan refused such clusters for nothing.
- **`allow.everyone.if.no.acl.found` is set only to turn it on.** Kafka hides its value, so `false` was refused too. The operator now repeats the line.
- **A link can be made on the protocol loop.** With OAuth that fetches a token. The login is now opened on another thread and kept until the links share it (`OpenLogins`).
- **KRaft brokers mean that ZooKeeper is gone.** In the last step of Kafka's migration the check passed, while the controller still wrote to ZooKeeper and Kafka could go back.
- **Fewer copied credentials are harmless in an upgrade.** An older envoy would copy them again, so the exact rule waits for feature level 11. No lease is at stake, as the envoy answers for all nodes.
- **Silent brokers have not changed.** Once they have an authorizer, they may refuse Baton their configs. So a controller's authorizer alone ends the ACLs that allow everything.

## Tests

`AdoptedLoginsIT` runs each kind for clients, brokers and the controller, with the listeners that the check prints: a hold, the way back, the release, `retire` and a signpost, under a producer.
Four users get the same answers at each stage. `CheckKafkaIT` applies remedies until an adoption passes, and `ZooKeeperIT` runs Kafka 3.9.1 with ZooKeeper.
That remedy was followed once by script: Kafka's migration, and then an adoption that kept all 1,000 records and the group's offset.

## What is missing

- Kerberos, delegation tokens, optional certificates, and custom handlers such as Strimzi's for OAuth.
- Nothing proves that the operator's JAAS entry or authorities are the brokers'.
- The check cannot weigh disks and heaps, or see clients.

## Details that the manual leaves out

These are as of 0.11.0.

### Logins and TLS

The file has a super user's client properties. Its consumer quota paces the copy. Lines that start with `controller.` apply only to the controllers.
Add the brokers' `super.users` and `allow.everyone.if.no.acl.found` lines, which Kafka hides.

Baton stores only those lines, the addresses and the file's path. **Put the file at that path on every node,** until Kafka is off. Nodes take up changes within seconds,
and until `retire` drop a user that you take out of `super.users`. To add one, change every copy and repeat `baton init --adopt`.

Each listener of the brokers is served by [Baton's](../docs/security.md#listeners) of that name, without `_`, or else by its first. Clients and brokers must trust Baton's certificates.
`check-kafka` prints the settings for SCRAM, [PLAIN](../docs/security.md#by-a-jaas-entry), mutual TLS and OAuth.
You supply the JAAS entry and the authorities, which Kafka hides. If it has no authorizer, Baton gets ACLs that allow everything, until a broker or controller gains one. Those and the super users stay after `retire`.

# `abandon` took a cluster that was only cut off for lost

A known issue. With the link between the clusters down, `abandon` succeeded. The other side went on acknowledging writes,
which were dropped when the link came back.

**Cause.** Only the survivors were asked, and to them a cut and a loss are the same.

**Fix.** The command asks each lost node's admin port itself, and refuses if that node answers. A cut between two sites
seldom parts the operator from one of them too, least of all while clients still write there.

**Cost.** Up to 5 s. A caller of the admin API gets no such check.

**What is left cannot be fixed.** Say that nothing at all passes between the cluster and the survivors or the operator. It
then gets the same inputs as when the *other* cluster is destroyed, in which case it must go on serving for as long as that
lasts. The survivors get the same inputs as when *it* is destroyed, in which case `abandon` must work. A lease would end the
first of these promises, and stop a healthy cluster in every long cut. A third site would decide it, and a move has none.

**Tests.** `OperatingTest.aClusterThatOnlyTheSurvivorsCannotReachIsNotAbandoned`, and for what is left
`AbandonStoriesTest.aClusterThatIsCutOffFromTheOperatorTooAcknowledgesNothingOnceAbandoned`, which is expected to fail.

## Later: the admin API too

A model tester abandoned a cut-off cluster through `POST /v1/abandon`, and each side acknowledged 20 writes. The node now refuses until `stopped` lists every
node of that cluster (`OperatorsWord`). `recover` demands the same for a node that has come back at another address, as only a node at its own address shows
that its former process has ended. It sees that only while the catalog still has the old address.

The command gives the word itself for a machine that refuses the connection, so the documented command lines work wherever that is a proof. A silent machine
needs `--stopped`: the earlier check took silence for death. Demanding the flag always was rejected, as operators would add it by habit. A firewall that
rejects connections passes for a stopped node.

**Tests.** `AbandonStoriesTest.aClusterThatIsOnlySilentNeedsTheOperatorsWordOnEachNode`, `OperatingTest.oneWhoseMachinesDoNotAnswerNeedsTheOperatorsWord` and
`RecoveryStoriesTest.aNodeThatIsReplacedAtAnotherAddressNeedsTheWordThatItsFormerProcessIsStopped`.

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

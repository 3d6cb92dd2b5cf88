# Short forms of a report of `baton bench --json`. Times are in ms.

def ms: if type == "string" then "inf" elif . < 10 then . * 10 | round / 10 else round end;

def percentiles: "\(.p50Ms | ms) / \(.p99Ms | ms) / \(.maxMs | ms)";

def fine: [.p50Ms, .p99Ms] | map(if type == "string" then "inf" else . * 100 | round / 100 | tostring end) | join(" / ");

def verdict: if .passed then "passed" else "FAILED: \(.failures[:2] | join("; ") | .[:300])" end;

def summary:
  "\($title), \($name): \(.traffic.achievedPerSecond) of \(.traffic.intendedPerSecond) messages a second for \(.timedSeconds | round) s, \(verdict)",
  "  p50 / p99 / max in ms: worst wait \(.worstWait | percentiles), ack \(.latency.ack | percentiles), delivery \(.latency.delivery | percentiles), commit \(.latency.commit | percentiles), send delay \(.latency.sendDelay | percentiles)"
    + (.latency.lateness | if .count > 0 then ", lateness \(percentiles)" else "" end)
    + (.latency.newcomer | if .count > 0 then ", newcomers \(percentiles)" else "" end),
  (select(.clientErrors + .rebalances > 0)
    | "  \(.clientErrors) client errors, \(.rebalances) rebalances: \([.incidents[] | select(.inWarmUp | not) | "\(.count) x \(.kind)"][:4] | join(", "))");

# The longest wait in each second, or in several so that there are at most 100. See scripts/plot-waits.
def timeline:
  [.timeline[] | [.ackMs, .deliveryMs] | max] as $waits
  | ([($waits | length) / 100 | ceil, 1] | max) as $step
  | [range(0; $waits | length; $step) | $waits[.:. + $step] | max | ms]
  | "Waits of \($title), ms in each \($step) s: \(join(" "))";

# The longest write and delivery, with the stages that took a twentieth of each or more.
def slowest:
  .timedFromEpochMs as $from
  | (["write", .ackWait], ["delivery", .deliveryWait]) as [$kind, $waits]
  | $waits.worst[0] // empty
  | (.stages | map(.ms) | add // 0) as $all
  | [.stages[] | select(.ms >= $all / 20)
      | "\(.stage | ascii_downcase)\(if .node >= 0 then " \(.node)" else "" end)\(if .cause != "" then " \(.cause)" else "" end) \(.ms | ms)\(if .times > 1 then " x\(.times)" else "" end)"] as $stages
  | "  Slowest \($kind), \(.waitMs | ms) ms at \((.dueAtEpochMs - $from) / 100 | round / 10) s: \($stages[:5] | join(", "))";

def counts: "  " + (.counts | to_entries | map("\(.key) \(.value)") | join(", "));

# Whether the load was carried in full, with its acknowledgements' p99 under a limit.
def keeps($limit_ms):
  .passed and .latency.ack.p99Ms < $limit_ms
    and .traffic.achievedPerSecond > 0.97 * .traffic.intendedPerSecond;

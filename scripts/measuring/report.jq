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

# The load's part of a job's last line. Waits that had not ended are not in an unfinished report.
def outcome:
  any(.violations[]; .check == "Unchecked") as $unchecked
  | [.violations[] | select(.check != "Unchecked")] as $broken
  | "worst wait \(if $unchecked then "at least " else "" end)\(.worstWait.maxMs | ms) ms (writes \(.ackWait.maxMs | ms)); \(.clientErrors) errors, \(.rebalances) rebalances, \($broken | map(.count) | add // 0) violations\($broken | map(" \(.check) x\(.count)") | join(","))\(if $unchecked then ", NOT CHECKED TO THE END" else "" end); \(.counts.hangUps // 0) hang-ups, \(.counts.reconnects // 0) reconnects";

# How a run came back from an overload of $lasted seconds, that followed $calm quiet ones.
# The backlog could have been served by $servable, if the realm carried $fits messages a second.
# Waits are as before from the first of ten seconds in a row within $usual. A second with no
# answered message has no wait, and does not count.
def recovery($calm; $lasted; $surge; $fits):
  ($calm + $lasted) as $over | .traffic.intendedPerSecond as $rate
  | [.timeline[] | if .ackMs == 0 then infinite else [.ackMs, .deliveryMs] | map(if type == "string" then infinite else . end) | max end] as $waits
  | ($waits[:$calm - 1] | sort | (.[length / 2 | floor] // infinite) * 2 + 50) as $usual
  | ([$rate * ($calm + $lasted * $surge) - ([.timeline[:$over][].acknowledged] | add // 0), 0] | max) as $backlog
  | ($backlog / ($fits - $rate)) as $servable
  | ([range($over; ($waits | length) - 10) | select(($waits[.:. + 10] | max) <= $usual)] | first) as $back
  | {
      $usual, $backlog, $servable,
      overloaded: ($waits[$calm:$over] | map(select(. > $usual)) | length >= $lasted / 2),
      backSeconds: (if $back then $back - $over else null end),
      lateSeconds: (if $back and $usual < 3000 then [$back - $over - $servable, 0] | max else null end)
    };

def recovery_text:
  if .usual >= 3000 then "waits were long before the overload, so lower the load"
  elif .overloaded | not then "waits stayed under \(.usual | ms) ms, so this was no overload: raise the load or lower RATION_PERCENT"
  elif .backSeconds == null then "waits NEVER came back under \(.usual | ms) ms, with a backlog of \(.backlog | round)"
  else "recovered \(.lateSeconds | round) s late (waits under \(.usual | ms) ms after \(.backSeconds) s, where a backlog of \(.backlog | round) needs \(.servable | round) s)" end;

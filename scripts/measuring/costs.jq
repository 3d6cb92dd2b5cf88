# Sums up the readings of costs.sh.

include "report";

# Lines of "KIND KEY VALUE" as {KIND: {KEY: [VALUE...]}}.
def readings: reduce (split("\n")[] | select(. != "") | split(" ")) as [$kind, $key, $value] ({}; .[$kind][$key] += [$value]);

def numbers_of($kind): .[$kind] // {} | map_values(map(tonumber) | max);

# Threads are grouped by their names, up to the first number.
def thread_group:
  if test("^C[12]-Compiler") then "compilers"
  elif test("^(G1|GC|Z[A-Z]|VM-Thread)") then "collector"
  else sub("[-#_]*[0-9].*"; "") | sub("^(baton|data-plane-kafka)-"; "") end;

# From a load's report: what the servers used in a second, with that report.
def costs($before; $after; $other; $hz):
  ($before | readings) as $before | ($after | readings) as $after | ($other | readings) as $other
  | def gains($kind): ($before | numbers_of($kind)) as $was | $after | numbers_of($kind) | with_entries(.value -= ($was[.key] // 0));
    gains("time").all as $seconds
  | def rate($kind): (gains($kind) | add // 0) / $seconds;
    (1e6 / $hz / $seconds) as $tick_us | gains("system") as $system | gains("waited") as $waited
  | {
      report: .,
      cpuUs: (rate("process") * 1e6 / $hz),
      threads: (gains("user") | to_entries | group_by($after.name[.key][0] // "other" | thread_group)
        | map({
            name: ($after.name[.[0].key][0] // "other" | thread_group),
            userUs: (map(.value) | add * $tick_us),
            systemUs: (map($system[.key]) | add * $tick_us),
            busiest: (map(.value + $system[.key]) | max * $tick_us / 1e6),
            waited: (map($waited[.key] // 0) | max / 1e9 / $seconds)
          })
        | sort_by(-.userUs - .systemUs)),
      allocated: (rate("allocated") * $seconds / gains("time").allocations),
      packets: rate("packets"),
      peerPackets: rate("peer_packets"),
      diskReads: rate("read_bytes"),
      diskWrites: rate("write_bytes"),
      written: (gains("written") | map_values(. / $seconds)),
      stolen: rate("stolen"),
      calls: ($other | numbers_of("calls").all),
      pauses: ($other.pause.all // [] | map(tonumber)),
      turns: ($other | numbers_of("turn")),
      residentKb: ($after | numbers_of("resident") | [.[]] | max)
    };

def digits($n): pow(10; $n) as $scale | . * $scale | round / $scale;

# The bytes for each of so many things in a second. Linux counts no write to memory.
def disk_costs($rate; $digits):
  def each: . / $rate | digits($digits);
  "Linux counts \(.diskWrites | each) bytes written and \(.diskReads | each) read"
    + (.written // {} | to_entries | sort_by(-.value) | if length > 0 then "; the nodes count \(map(.value) | add | each): \(map("\(.key) \(.value | each)") | join(", "))" else "" end);

def message_costs:
  .report as $report | ([$report.traffic.achievedPerSecond, 1] | max) as $rate
  | def each($n): . / $rate | digits($n);
    def counted: (. // 0) / $report.timedSeconds | each(2);
  "For a message: server CPU \(.cpuUs | each(1)) µs (\(.cpuUs / 1e6 | digits(2)) cores), \(.allocated | each(0)) bytes allocated, \(if .calls then .calls | each(2) else "uncounted" end) system calls, \(.packets | each(2)) packets\(if .peerPackets > 0 then " (\(.peerPackets | each(3)) between peers)" else "" end), \($report.counts.produceRequests | counted) produce requests, \($report.counts.fetches | counted) fetches, \($report.latency.commit.count | counted) commits",
  "  Threads, user + system µs (most time on a core + waiting for one): \([.threads[:9][] | select(.userUs + .systemUs >= $rate / 10) | "\(.name[:24]) \(.userUs | each(1)) + \(.systemUs | each(1)) (\(.busiest * 100 | round) + \(.waited * 100 | round)%)"] | join(", "))",
  "  \(disk_costs($rate; 0))",
  "  Longest pause \(.pauses | max // 0 | ms) ms, of \(.pauses | length)"
    + (.turns | to_entries | if length > 0 then "; longest turn in ms: \(map("\(.key) \(.value * 1000 | ms)") | join(", "))" else "" end)
    + "; largest node \(.residentKb / 1000 | round) MB resident; \(.stolen | digits(2)) cores stolen",
  "Result: server \(.cpuUs | each(1)) µs, load \($report.counts.cpuMs * 1000 / $report.timedSeconds | each(1)) µs, ack p99 \($report.latency.ack.p99Ms | ms) ms, delivery p99 \($report.latency.delivery.p99Ms | ms) ms, \($rate) a second, \($report | verdict[:6])";

# Large requests are few, so a JVM goes on compiling for minutes, which a short run would count.
def byte_costs($message_bytes):
  (.report.traffic.achievedPerSecond * $message_bytes / 1e6) as $mb
  | ([.threads[] | select(.name == "compilers") | .userUs + .systemUs] | add // 0) as $compilers
  | def cores: . / 1e6 | digits(2);
  "Servers: \(.cpuUs | cores) cores for \($mb | round) MB a second, \($mb * 1e6 / .cpuUs | round) MB a second for a core, or \($mb * 1e6 / (.cpuUs - $compilers) | round) without the compilers",
  "  Threads, user + system cores: \([.threads[:6][] | "\(.name[:24]) \(.userUs | cores) + \(.systemUs | cores)"] | join(", "))",
  "  For a byte, \(disk_costs($mb * 1e6; 2))";

# From the costs of two runs that differ only in their commits.
def commit_costs:
  map(.commits = .report.latency.commit.count / .report.timedSeconds) as [$few, $many]
  | def added(f): (($many | f) - ($few | f)) / ([$many.commits - $few.commits, 1] | max);
  "Servers: \($few.cpuUs / 1e6 | digits(2)) cores at \($few.commits | round) commits a second, and \($many.cpuUs / 1e6 | digits(2)) at \($many.commits | round)",
  "For a commit: server CPU \(added(.cpuUs) | digits(1)) µs, \(added(.allocated) | round) bytes allocated, \(added(.packets) | digits(2)) packets, p99 \($many.report.latency.commit.p99Ms | ms) ms";

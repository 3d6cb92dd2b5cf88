# What crossed the link in a move and in its hold, from the lines that link.c printed.

def mb: . / 1e4 | round / 100;

def percent: 100 * . | round;

def total(f): map(f) | add // 0;

def mean(f): total(f) / ([total(.seconds), 1] | max);

def use(way): mean((way.nodes + way.clients) / .rate) | percent;

def describe:
  "\(use(.there))% of the link there and \(use(.back))% back. Nodes sent \(mean(.there.nodes) | mb) and \(mean(.back.nodes) | mb) MB/s, and \(total(.there.dropped + .back.dropped)) packets were dropped";

[range(1; length) as $i | .[$i - 1] as $before | .[$i]
  | .seconds = .time - $before.time
  | reduce ([["there", "back"], ["nodes", "clients", "dropped"]] | combinations) as $path
      (.; setpath($path; getpath($path) - ($before | getpath($path))))]
| map(select(.time > $began and .time <= $moved + $held)) as $all
| ($all | map(select(.time <= $moved))) as $move
| ([range([($all | length) - 9, 1] | max) as $i | $all[$i:$i + 10] | mean(.there.nodes), mean(.back.nodes)] | max) as $most
| "  The move used \($move | describe)",
  "  The hold used \($all - $move | describe)",
  "  Nodes sent \($move | total(.there.nodes) | mb) MB there for \($history) MB of history, and at most \($most | mb) MB/s in 10 s. The link ran at most \($all | map(.lateMs) | max) ms late",
  "Use of the way there, % in each 2 s: \([range(0; $all | length; 2) as $i | $all[$i:$i + 2] | use(.there)] | join(" "))",
  (select($limit > 0 and $most > 1.1 * $limit) | "FAILED: nodes sent \($most / $limit | percent)% of their limit")

"""The command line of scripts/clients."""

import argparse
import os
import random
import re
import shutil
import signal
import sys
import tempfile
from dataclasses import replace
from itertools import groupby
from pathlib import Path

from clients.checker.pipelines import long_waits, pipeline_flaws
from clients.checker.promises import violations
from clients.checker.record import load
from clients.checker.report import outcomes_table, output_waits_table, waits_table
from clients.checker.tables import flaws, load_updates
from clients.harness.pipelines import run_pipelines
from clients.harness.roster import ROOT, everyone, pipelines
from clients.harness.run import Plan, run
from clients.harness.tables import run_tables

PLANS = {
    "short": Plan(["steady", "move", "back", "upgrade", "kill"], 3, 20, 2, 4_000),
    "moves": Plan(["steady", "move", "back"], 3, 20, 6, 4_000),
    "table": Plan(
        [
            "steady",
            "turn",
            "move",
            "back",
            "upgrade",
            "move",
            "retire",
            "signpost",
            "kill",
            "freeze",
        ],
        5,
        100,
        20,
    ),
    "adoption": Plan(["steady", "move", "back", "move", "retire"], 3, 50, 12, 0, adopts=True),
    "faults": Plan(
        ["pause", "cut", "kill-in-move", *["faulty-move", "faulty-upgrade"] * 2],
        5,
        100,
        10,
        cuts_links=True,
    ),
}
STEPS_THAT_STOP_NO_NODE = {"steady", "move", "back", "turn"}
FIREWALL_STEPS = ["dropped-move", "rejected-move"]
QUICK_FORMS = {"short", "moves"}
PAGE = ROOT / "journal/stock-clients.md"
EXAMPLES_SHOWN = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="scripts/clients",
        description="Runs stock clients, and checks every promise. See docs/testing.md.",
    )
    add = parser.add_argument
    add("form", choices=[*PLANS, "compacted", "check", "lint"])
    add("folder", nargs="?", type=Path, help="a new folder to keep the record in, or one to check")
    add(
        "--only",
        metavar="REGEX",
        type=re.compile,
        default="",
        help="only the clients that match, such as 'java|kafkajs'",
    )
    add("--steps", type=lambda text: text.split(","), help="other steps, such as move,retire")
    add("--rate", type=int, help="messages a second from each client")
    add(
        "--kafkajs-refresh-ms",
        type=int,
        default=3_000,
        help="its producers' metadataMaxAge (3000). Its own 300000 holds up each drain that long",
    )
    add("--transactions", action="store_true", help="as exactly-once pipelines, with zombies")
    add("--secure", action="store_true", help="with TLS, logins and ACLs")
    add("--rounds", type=int, default=1, help="how often to take the steps (1)")
    add("--seed", type=int, default=random.randrange(10**6), help="of the load and the faults")
    add("--baton", type=Path, help="the command to test, if not a build of these sources")
    add("--publish", action="store_true", help="write the results into the journal")
    arguments = parser.parse_args()
    adopts = arguments.form == "adoption"
    forms = PLANS if arguments.form == "faults" else ["adoption" if adopts else "table"]
    known = sorted({step for form in forms for step in PLANS[form].steps})
    known += FIREWALL_STEPS if arguments.form == "faults" else []
    known += ["upgrade"] if adopts else []
    if not set(arguments.steps or []) <= set(known):
        parser.error(f"--steps takes {', '.join(known)}")
    roster = everyone(arguments.kafkajs_refresh_ms)
    if arguments.transactions:
        roster = pipelines(roster)
    if arguments.secure:  # Its SASL calls what JDK 24 has removed.
        roster = [client for client in roster if not client.name.startswith("java-2.8")]
    if arguments.form in PLANS:
        steps = arguments.steps or PLANS[arguments.form].steps
        stops_nodes = not adopts and not set(steps) <= STEPS_THAT_STOP_NO_NODE
        roster = [client for client in roster if not (stops_nodes and client.holds_drains)]
    if adopts:  # Any retry can break an idempotent Sarama before 1.50, and every cut brings some.
        roster = [client for client in roster if not (client.idempotent and client.harmed_by_stops)]
    arguments.clients = [client for client in roster if arguments.only.search(client.name)]
    if not arguments.clients:
        parser.error(f"--only matches none of {', '.join(client.name for client in roster)}")
    if arguments.transactions and (arguments.form == "compacted" or arguments.publish):
        parser.error("--transactions goes with neither compacted nor --publish")
    if adopts and (arguments.transactions or arguments.secure or arguments.publish):
        parser.error("adoption goes with none of --transactions, --secure and --publish")
    if arguments.form == "check" and not arguments.folder:
        parser.error("check needs the folder of a run")
    return arguments


def judge(folders: list[Path], *, judge_waits: bool, publish: bool) -> bool:
    records = [load(folder) for folder in folders]
    judged = [(record, violations(record, judge_waits=judge_waits)) for record in records]
    results = (
        f"Counts, as in calm / under faults:\n\n{outcomes_table(judged)}\n\n"
        f"Worst wait in ms, for an acknowledgement / for delivery:\n\n{waits_table(records)}\n"
    )
    print(f"\n{results}")
    for record, found in judged:
        print(f"{'FAIL' if found else 'PASS'} {record.name}")
        for check, group in groupby(found, lambda each: f"promise {each.promise}, {each.check}"):
            details = [each.detail for each in group]
            print(f"  {check}: {len(details)}", *details[:EXAMPLES_SHOWN], sep="\n    ")
    if publish:
        load_average = os.getloadavg()[1]
        machine = f"Measured on {os.cpu_count()} cores, at a load average of {load_average:.0f}."
        between = re.compile(r"(?<=<!-- results -->\n).*(?=<!-- end -->)", re.DOTALL)
        PAGE.write_text(between.sub(f"{machine}\n\n{results}", PAGE.read_text()))
    return not any(found for _, found in judged)


def judge_pipelines(folders: list[Path], *, judge_waits: bool) -> bool:
    records = [load(folder) for folder in folders]
    print(f"\nWorst wait in ms, from input to output:\n\n{output_waits_table(records)}\n")
    kept = True
    for record in records:
        found = [*pipeline_flaws(record), *(long_waits(record) if judge_waits else [])]
        verdict = f"{'FAIL' if found else 'PASS'} {record.name}"
        counts = f"{len(record.deliveries):,} written, {len(record.errors)} errors"
        print(f"{verdict}: {counts}", *found[:EXAMPLES_SHOWN], sep="\n    ")
        kept &= not found
    return kept


def tables_are_kept(arguments: argparse.Namespace, folder: Path) -> bool:
    kept = True
    for each in run_tables(arguments.clients, folder, arguments.seed, arguments.baton):
        record, updates = load(each), load_updates(each)
        found = list(flaws(record, updates))
        verdict = f"{'FAIL' if found else 'PASS'} {record.name}"
        counts = f"{len(record.deliveries):,} read of {len(updates):,} written"
        print(f"{verdict}: {counts}", *found[:EXAMPLES_SHOWN], sep="\n    ")
        kept &= not found
    return kept


def promises_are_kept(arguments: argparse.Namespace, folder: Path) -> bool:
    clients = arguments.clients
    if arguments.form == "check":
        clients = [client for client in clients if (folder / client.name).exists()]
    else:
        plan = PLANS[arguments.form]
        plan = replace(
            plan,
            steps=(arguments.steps or plan.steps) * arguments.rounds,
            messages_per_second=arguments.rate or plan.messages_per_second,
            secure=arguments.secure,
        )
        if arguments.form in QUICK_FORMS:
            # On two cores, a JVM that lives for a minute is better off with the quick compiler.
            os.environ.setdefault("BATON_JAVA_OPTS", "-XX:TieredStopAtLevel=1")
        runner = run_pipelines if arguments.transactions else run
        runner(plan, clients, folder, arguments.seed, arguments.baton)
    if not clients:
        raise RuntimeError(f"{folder} holds no record")
    folders = [folder / client.name for client in clients]
    judge_waits = arguments.form not in QUICK_FORMS
    if arguments.transactions:
        return judge_pipelines(folders, judge_waits=judge_waits)
    return judge(folders, judge_waits=judge_waits, publish=arguments.publish)


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = (arguments.folder or Path(tempfile.mkdtemp(prefix="baton-clients-"))).resolve()
    if arguments.form != "check":
        print(f"Recording in {folder}, with --seed {arguments.seed}", flush=True)
        folder.mkdir(parents=True, exist_ok=not arguments.folder)
    test = tables_are_kept if arguments.form == "compacted" else promises_are_kept
    kept = test(arguments, folder)
    if kept and not arguments.folder:
        shutil.rmtree(folder)
    return 0 if kept else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (RuntimeError, OSError) as failure:
        sys.exit(f"FAIL clients: {failure}")
    except KeyboardInterrupt:
        sys.exit(130)

#!/usr/bin/env python3
"""Runs rival ways of filling a machine side by side in one local cluster, so that all meet the same noise.

    verify/bench/rivals.py --servers 16-31 --rival 0-7:1x8 --rival 8-15:2x4 1000,100,0 1000,100,10

A rival is CORES:WORKERSxSLOTS, and may end in :LAUNCHER to use another build. A run of the stress model is
PORTFOLIOS,SCENARIOS,COST. After each, it prints every rival's calls a second, and its threads' CPU for a call in us.
"""
import argparse
import collections
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

KNOTWORK = str(Path(__file__).resolve().parents[2] / 'bin' / 'knotwork')
THREADS = {'scheduler': 'worker', 'slots': 'slot-', 'garbage': 'GC Thread|VM Thread', 'compilers': r'C\d Compiler'}


def knotwork(cores, *arguments):
    command = ['taskset', '-c', cores, KNOTWORK, *arguments]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


class Rival:
    def __init__(self, number, text):
        cores, self.shape, *launcher = text.split(':')
        count, slots = self.shape.split('x')
        self.name = f'rival{number}'
        young = 256 * int(slots)
        env = {**os.environ, 'KNOTWORK_JAVA_OPTS': f'-Xms{young * 3 // 2}m -Xmx8g -Xmn{young}m -XX:+AlwaysPreTouch'}
        command = ['taskset', '-c', cores, *(launcher or [KNOTWORK]), 'worker', '--slots', slots, '--name']
        self.supervisors = [
            subprocess.Popen([*command, f'{self.name}-{i}'], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT)
            for i in range(int(count))]

    def micros(self):
        spent = collections.Counter()
        for pid in (supervisor.pid for supervisor in self.supervisors):
            for child in Path(f'/proc/{pid}/task/{pid}/children').read_text().split():
                for stat in Path(f'/proc/{child}/task').glob('*/stat'):
                    try:
                        name, fields = stat.read_text().split('(', 1)[1].rsplit(')', 1)
                    except OSError:
                        continue  # The thread has ended.
                    for kind in (kind for kind, pattern in THREADS.items() if re.match(pattern, name)):
                        spent[kind] += sum(map(int, fields.split()[11:13])) * 10_000
        return spent


def measure(cores, rivals, run):
    portfolios, scenarios, cost = run.split(',')
    before = [rival.micros() for rival in rivals]
    output = knotwork(cores, 'stress', '--portfolios', portfolios, '--scenarios', scenarios, '--cost', cost, '--json')
    report = json.loads(output.splitlines()[-1])
    print(f"{run}: {report['wall_seconds']:.1f} s, {report['executions'] - report['distinct_calls']} calls repeated")
    for rival, earlier in zip(rivals, before):
        counts = re.findall(rf'^\s*{rival.name}-\d+\s+([\d,]+)', output, re.M)
        calls = max(1, sum(int(count.replace(',', '')) for count in counts))
        spent = rival.micros() - earlier
        threads = ', '.join(f'{kind} {spent[kind] / calls:.2f}' for kind in THREADS)
        print(f"  {rival.name} {rival.shape}: {calls / report['wall_seconds']:,.0f}/s, {threads}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument('--servers', required=True, help='the cores of the servers and the client')
    parser.add_argument('--up', default='--coordinators 1', help='options for `up`')
    parser.add_argument('--rival', action='append', required=True)
    parser.add_argument('runs', nargs='+')
    options = parser.parse_args()
    rivals = []
    with tempfile.TemporaryDirectory() as folder:
        where = ['--dir', f'{folder}/cluster']
        try:
            exports = knotwork(options.servers, 'up', *where, '--workers', '0', *options.up.split())
            os.environ.update(re.findall(r'^export (\w+)=(\S+)', exports, re.M))
            rivals.extend(Rival(*each) for each in enumerate(options.rival))
            time.sleep(3)
            for run in options.runs:
                measure(options.servers, rivals, run)
        finally:
            for supervisor in (supervisor for rival in rivals for supervisor in rival.supervisors):
                supervisor.terminate()
                supervisor.wait()
            knotwork(options.servers, 'down', *where)


main()

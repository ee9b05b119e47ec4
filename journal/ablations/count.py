"""Count the time constants of the commits in the arguments: python3 journal/ablations/count.py 83e89df HEAD"""
import re
import subprocess
import sys

PACKAGES = "edge reflector peering replica readiness pressure tuning durability linkstate".split()
PATTERNS = {
    "durations": r"time\.(?:Micro|Milli)?[sS]econd\b|time\.Minute|time\.Hour",
    "intervals": r"^\s+(?:const )?\w+Intervals\s*=|^const \w+Intervals =",
    "Switch methods": r"^func \(s \*Switch\)",
    "Reflector methods": r"^func \(r \*Reflector\)",
    "lines that read load": r"^.*(?:IsSaturated|GetRunQueue)",
}


def run_git(*arguments):
    return subprocess.check_output(["git", *arguments], text=True)


for commit in sys.argv[1:]:
    sources = {}
    for package in PACKAGES:
        paths = run_git("ls-tree", "-r", "--name-only", commit, f"internal/{package}").split()
        sources[package] = "".join(run_git("show", f"{commit}:{path}") for path in paths if path.endswith(".go") and not re.search(r"_test\.go|test/", path))
    print(commit, "lines", sum(source.count("\n") for source in sources.values()))
    for name, pattern in PATTERNS.items():
        counts = {package: len(re.findall(pattern, re.sub(r"(?m)^\s*//.*", "", source), re.M)) for package, source in sources.items()}
        print(f"  {name}: {sum(counts.values())}", {package: count for package, count in counts.items() if count})

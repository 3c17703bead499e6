//! The examples that end each command's help. They fit 80 columns, and a test parses them all.

pub const TIDEWATER: &str = "\
Examples:
  tidewater demo
  tidewater run --table t=trips.csv 'SELECT city, count(*) FROM t GROUP BY city'
  tidewater cluster up --cluster night --workers 8 --memory 64MiB
  tidewater run --cluster night --table scans=scans/ -f rollup.sql --save totals

Exit codes:
  0  Succeeded
  1  Failed or cancelled. Nothing was published, unless the message says that
     --save succeeded and only --output failed
  2  Bad arguments or SQL, or a request id that is used up
  3  Refused for lack of a resource, such as disk
  4  The outcome is unknown, or the request id is still open. Repeat the
     command with the same --request-id

After 2 or 3 nothing was published either. In a script, the statements before
the one that failed keep their effects. `recover` has codes of its own.";

pub const DEMO: &str = "\
Examples:
  tidewater demo
  tidewater demo --rows 100000000 --workers 8";

pub const SHELL: &str = "\
Examples:
  tidewater shell --table trips=trips.csv
  tidewater shell --cluster night";

pub const CHECK: &str = "\
Examples:
  tidewater check jobs --dialect spark";

pub const RUN: &str = "\
Examples:
  Print a result, from a cluster that lasts as long as the command:
    tidewater run --table t=trips.csv --format csv \\
        'SELECT city, avg(fare) FROM t GROUP BY city ORDER BY 2 DESC LIMIT 5'

  Save it in a running cluster, in a way that is safe to retry:
    tidewater run --cluster 10.0.0.1:7440,10.0.0.2:7440 -f rollup.sql \\
        --save totals --request-id rollup-2027-01-01 --deadline 06:00 \\
        --report report.json

  Write a Delta table by day, and replace only the days that the result has:
    tidewater run --cluster night -f daily.sql --output /data/totals \\
        --output-format delta --partition-by day --replace-partitions

  See the plan for 800 workers, without starting any:
    tidewater run --workers 800 --table scans='scans/*.parquet' \\
        'EXPLAIN SELECT count(DISTINCT shipment_id) FROM scans GROUP BY depot'

  See where the time went, what spilled, and which keys are hot:
    tidewater run --cluster night \"EXPLAIN ANALYZE $(cat rollup.sql)\"";

pub const CLUSTER: &str = "\
Example:
  tidewater cluster up --cluster night --workers 8 --memory 64MiB
  tidewater cluster status --cluster night
  tidewater cluster down --cluster night";

pub const CLUSTER_UP: &str = "\
Examples:
  Start one, and later restart the workers that have died:
    tidewater cluster up --cluster night --workers 8 --memory 64MiB
    tidewater cluster up --cluster night";

pub const CLUSTER_INIT: &str = "\
Example:
  tidewater cluster init --cluster 10.0.0.1:7440,10.0.0.2:7440,10.0.0.3:7440

A cluster of one or two workers can never grow. Keep this command out of
anything that runs at every start: if the workers' volumes were missing, it
would found a new, empty cluster.";

pub const CLUSTER_STATUS: &str = "\
Examples:
  tidewater cluster status --cluster night
  tidewater cluster status --cluster 10.0.0.1:7440,10.0.0.2:7440 --json";

pub const CLUSTER_DOWN: &str = "Example:\n  tidewater cluster down --cluster night";
pub const CLUSTER_DRAIN: &str = "Example:\n  tidewater cluster drain w4 --cluster 10.0.0.1:7440";
pub const CLUSTER_FINALIZE: &str = "Example:\n  tidewater cluster finalize --cluster 10.0.0.1:7440";
pub const CLUSTER_REMOVE: &str = "Example:\n  tidewater cluster remove w4 --cluster 10.0.0.1:7440";

pub const RECOVER: &str = "\
Examples:
  Export the tables, and load one into a new cluster:
    tidewater recover --data /var/lib/tidewater --output rescued \\
      --not-rolled-back
    tidewater table put totals rescued/tables/totals --cluster 10.0.1.1:7440

  For folders on several machines, recover on each, copy the outputs into one,
  and finish there, with the time since which the cluster has saved nothing:
    tidewater recover --output rescued --not-rolled-back \\
      --stopped-since 2027-01-09T06:00:00Z

Exit codes:
  0  Every confirmed save is in OUT/tables
  1  Files or later saves may be missing. See OUT/unconfirmed too
  2  The folders are unreadable or of different clusters, or OUT has other files
  4  The tables may be old, if a volume was rolled back";

pub const TABLE: &str = "\
Example:
  tidewater table put trips trips.csv --cluster night
  tidewater table list --cluster night
  tidewater table get trips trips/ --cluster night";

pub const TABLE_PUT: &str = "Example:\n  tidewater table put scans 'scans/*.parquet' --cluster night";
pub const TABLE_GET: &str = "Example:\n  tidewater table get totals totals/ --cluster night";
pub const TABLE_SHOW: &str = "Example:\n  tidewater table show totals --rows 5 --cluster night";
pub const TABLE_LIST: &str = "Example:\n  tidewater table list --cluster night";
pub const TABLE_DROP: &str = "Example:\n  tidewater table drop totals --cluster night";

pub const JOB: &str = "\
Example:
  tidewater job list --cluster night
  tidewater job show 7d76cdd24655e8bb --cluster night";

pub const JOB_LIST: &str = "Example:\n  tidewater job list --cluster night";

pub const JOB_SHOW: &str = "\
Examples:
  tidewater job show 7d76cdd24655e8bb --cluster night
  tidewater job show --request-id rollup-2027-01-01 --cluster night
  tidewater job show 7d76cdd24655e8bb --cluster night --json | jq .hot_keys";

pub const JOB_WAIT: &str = "\
Example, with the id that the first command prints:
  tidewater run --cluster night -f rollup.sql --detach
  tidewater job wait 7d76cdd24655e8bb --cluster night --output totals/";

pub const JOB_DISMISS: &str = "Example:\n  tidewater job dismiss 7d76cdd24655e8bb --cluster night";

pub const JOB_CANCEL: &str = "Example:\n  tidewater job cancel 7d76cdd24655e8bb --cluster night";

pub const SCANS: &str = "\
Example, in which the last two commands must print the same line:
  tidewater scans save scans --cluster night --rows 100000000 --seed 7
  tidewater run --cluster night --save totals \"$(tidewater scans sql)\"
  tidewater scans digest totals --cluster night
  tidewater scans expect --rows 100000000 --seed 7";

pub const SCANS_WRITE: &str = "Example:\n  tidewater scans write scans/ --rows 10000000";
pub const SCANS_SAVE: &str = "Example:\n  tidewater scans save scans --rows 100000000 --cluster night";
pub const SCANS_SQL: &str = "Example:\n  tidewater scans sql > rollup.sql";
pub const SCANS_EXPECT: &str = "Example:\n  tidewater scans expect --rows 100000000";
pub const SCANS_DIGEST: &str = "Example:\n  tidewater scans digest totals --cluster night";

pub const SERVE: &str = "\
Example:
  (umask 077; head -c 24 /dev/urandom | base64 > token)
  tidewater serve --cluster night --token-file token --table scans=/data/scans";

pub const NODE: &str = "\
Examples:
  On each of three machines, with its own address after --listen. Then found
  the cluster, once, with `tidewater cluster init`:
    tidewater node --data /var/lib/tidewater --memory 16GB \\
        --credentials /etc/tidewater/keys --allow-path /data \\
        --listen 10.0.0.1:7440 --peers 10.0.0.1:7440,10.0.0.2:7440,10.0.0.3:7440

  A fourth joins later, by itself:
    tidewater node --data /var/lib/tidewater --memory 16GB \\
        --credentials /etc/tidewater/keys --allow-path /data \\
        --listen 10.0.0.4:7440 --peers 10.0.0.1:7440,10.0.0.2:7440,10.0.0.3:7440

  With most settings in a file, such as deploy/tidewater.toml:
    tidewater node --config tidewater.toml --data /srv/tidewater --memory 16GB";

pub const CREDENTIALS: &str = "\
Example:
  tidewater credentials new keys --host rollups.example.com

Copy to each machine only what it needs, and name the folder with --credentials:
  A worker      ca.pem node.pem
  A client      ca.pem client.pem
  The gateway   ca.pem client.pem gateway.pem token
  Its users     ca.pem token";

pub const COMPLETIONS: &str = "\
Examples:
  For bash, in ~/.bashrc:
    source <(tidewater completions bash)
  For zsh, in ~/.zshrc, after compinit:
    source <(tidewater completions zsh)
  For fish:
    tidewater completions fish > ~/.config/fish/completions/tidewater.fish";

#[cfg(test)]
mod tests {
    use clap::{CommandFactory, Parser};

    use crate::args::Command;

    fn check(command: &clap::Command, name: &str) {
        let examples = command.get_after_help().map(ToString::to_string).unwrap_or_default();
        assert!(examples.contains(name), "`{name}` has no example");
        examples.lines().for_each(|line| assert!(line.len() <= 80, "too long: {line}"));
        for line in examples.replace("\\\n", "").lines().filter(|line| line.trim().starts_with("tidewater "))
        {
            let words = shlex::split(line).unwrap().into_iter().take_while(|word| word != "|" && word != ">");
            Command::try_parse_from(words).unwrap_or_else(|error| panic!("{line}\n{error}"));
        }
        for argument in command.get_arguments().filter(|argument| !argument.is_hide_set()) {
            assert!(argument.get_help().is_some(), "`{name}` does not explain {}", argument.get_id());
        }
        for inner in command.get_subcommands().filter(|inner| !inner.is_hide_set()) {
            check(inner, &format!("{name} {}", inner.get_name()));
        }
    }

    #[test]
    fn every_command_has_examples_that_parse_and_explains_its_arguments() {
        check(&Command::command(), "tidewater");
    }
}

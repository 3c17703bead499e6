//! Namespaces that give each machine its own network interface and disk.
//!
//! A *router* namespace holds every mount and forwards every packet, so a partition is a routing rule there.
//! Each namespace is kept alive by a process that reads a pipe from this one. They therefore all disappear
//! however this process exits, and none is visible to the rest of the host.

use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

/// Runs a script, and fails if the script does.
pub fn shell(command_prefix: &[String], script: &str) -> io::Result<()> {
    let words: Vec<&str> = command_prefix.iter().map(String::as_str).chain(["sh", "-ec", script]).collect();
    let output = Command::new(words[0]).args(&words[1..]).stdin(Stdio::null()).output()?;
    let complaint = || io::Error::other(format!("`{script}`: {}", String::from_utf8_lossy(&output.stderr)));
    output.status.success().then_some(()).ok_or_else(complaint)
}

struct NamespaceProcess(Child);

impl NamespaceProcess {
    fn start(words: &[&str], on_exit: &str) -> io::Result<Self> {
        // Ctrl-C must not prevent the process from running `on_exit`.
        let script = format!("trap '' INT TERM; echo ready; cat; {on_exit}");
        let mut command = Command::new(words[0]);
        command.args(&words[1..]).args(["sh", "-c", &script]);
        let mut holder =
            Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?);
        match holder.0.stdout.take().and_then(|out| BufReader::new(out).lines().next()) {
            Some(_) => Ok(holder),
            None => Err(io::Error::other(format!("`{}` is not allowed here", words.join(" ")))),
        }
    }

    fn enter(&self, namespaces: &[&str]) -> Vec<String> {
        ["nsenter", "-t", &self.0.id().to_string()]
            .iter()
            .chain(namespaces)
            .map(|&word| word.into())
            .collect()
    }
}

impl Drop for NamespaceProcess {
    fn drop(&mut self) {
        // Waiting closes the process's pipe.
        let _ = self.0.wait();
    }
}

pub struct Sandbox {
    router: NamespaceProcess,
    hosts: Vec<NamespaceProcess>,
}

impl Sandbox {
    /// `mounts` is the folder that the disks will be mounted in.
    pub fn new(hosts: usize, mounts: &Path) -> io::Result<Self> {
        // A process that waits for a frozen disk cannot be killed, so the disks are thawed on exit.
        let thaw = format!("for disk in '{}'/*/; do fsfreeze -u \"$disk\"; done", mounts.display());
        let mut sandbox =
            Self { router: NamespaceProcess::start(&["unshare", "-n", "-m"], &thaw)?, hosts: Vec::new() };
        sandbox.run_in_router("echo 1 > /proc/sys/net/ipv4/ip_forward")?;
        for host in 0..hosts {
            let router = sandbox.router.0.id().to_string();
            let holder = NamespaceProcess::start(&["nsenter", "-t", &router, "-m", "unshare", "-n"], "")?;
            let (pid, ip, gateway) = (holder.0.id(), Self::ip(host), format!("10.0.{host}.1"));
            sandbox.run_in_router(&format!(
                "ip link add name to{host} type veth peer name eth0 netns {pid}
                 ip address add {gateway}/24 dev to{host}; ip link set to{host} up"
            ))?;
            let configure = format!(
                "ip link set lo up; ip address add {ip}/24 dev eth0; ip link set eth0 up
                 ip route add default via {gateway}"
            );
            shell(&holder.enter(&["-n"]), &configure)?;
            sandbox.hosts.push(holder);
        }
        Ok(sandbox)
    }

    pub fn ip(host: usize) -> String {
        format!("10.0.{host}.2")
    }

    /// Returns a prefix that runs a command on a host's network.
    pub fn on_network_of(&self, host: usize) -> Vec<String> {
        self.hosts[host].enter(&["-n"])
    }

    /// Returns a prefix that runs a command on a host's network, with the disks mounted.
    pub fn on(&self, host: usize) -> Vec<String> {
        self.hosts[host].enter(&["-n", "-m"])
    }

    pub fn run_in_router(&self, script: &str) -> io::Result<()> {
        shell(&self.router.enter(&["-n", "-m"]), script)
    }

    /// Returns the path at which this process reaches an absolute path in the router's mount namespace.
    pub fn outside(&self, path: &Path) -> PathBuf {
        format!("/proc/{}/root{}", self.router.0.id(), path.display()).into()
    }

    /// Silently drops the packets from the first host of each pair to the second.
    pub fn cut(&self, ways: impl IntoIterator<Item = (usize, usize)>) -> io::Result<()> {
        let rule = |(from, to)| {
            format!("rule add priority 1 from {} to {} blackhole\n", Self::ip(from), Self::ip(to))
        };
        let rules: std::collections::BTreeSet<String> = ways.into_iter().map(rule).collect();
        // Adding a rule that already exists fails, which is harmless.
        self.run_in_router(&format!("echo '{}' | ip -force -batch - || true", String::from_iter(rules)))
    }

    /// Limits a host's link in both directions. Packets that would wait for over 100 ms are dropped.
    pub fn limit_link(&self, host: usize, mbit_per_second: u32) -> io::Result<()> {
        let shaper = format!("root tbf rate {mbit_per_second}mbit burst 128kb latency 100ms");
        self.run_in_router(&format!("tc qdisc add dev to{host} {shaper}"))?;
        shell(&self.on_network_of(host), &format!("tc qdisc add dev eth0 {shaper}"))
    }

    pub fn restore_link(&self, host: usize) -> io::Result<()> {
        self.run_in_router(&format!("tc qdisc delete dev to{host} root"))?;
        shell(&self.on_network_of(host), "tc qdisc delete dev eth0 root")
    }

    pub fn remove_partitions(&self) -> io::Result<()> {
        self.run_in_router("while ip rule delete priority 1; do :; done")
    }
}

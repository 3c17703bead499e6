//! Tests the Kubernetes manifest, by emulating the kubelet and the StatefulSet controller.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use serde_json::Value;
use tempfile::TempDir;

use crate::common::{Outcome, Running, SetOnDrop, Signal, eventually, python, scratch, signal, tidewater};
use crate::{BINARY, ROWS, await_probe, expected_digest, in_repository, own_network, rollup, validate};

const MANIFEST: &str = "deploy/kubernetes/tidewater.yaml";
const ELASTIC_MANIFEST: &str = "deploy/kubernetes/elastic.yaml";
/// The gateway's pod number. Each worker's is its ordinal, and a pod's address ends in its number plus one.
const GATEWAY: usize = 99;
const ELASTIC: usize = 100;

#[test]
fn the_manifest_fits_the_schema() {
    let outcome = validate("kubernetes-validate", &["--strict"], MANIFEST);
    assert_eq!(outcome.stdout.matches("passed").count(), 6, "{}", outcome.stdout);
    let outcome = validate("kubernetes-validate", &["--strict"], ELASTIC_MANIFEST);
    assert_eq!(outcome.stdout.matches("passed").count(), 2, "{}", outcome.stdout);
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn named<'a>(items: &'a Value, name: &Value) -> Option<&'a Value> {
    list(items).iter().find(|item| item["name"] == *name)
}

struct Kubernetes {
    objects: Vec<Value>,
    folder: TempDir,
    network: String,
}

impl Kubernetes {
    fn new() -> Self {
        let script = "import json, sys, yaml; print(json.dumps([it for path in sys.argv[1:] for it in yaml.safe_load_all(open(path))]))";
        let objects = python(
            script,
            &[in_repository(MANIFEST).to_str().unwrap(), in_repository(ELASTIC_MANIFEST).to_str().unwrap()],
        );
        let this = Self {
            objects: serde_json::from_str(&objects).unwrap(),
            folder: scratch(),
            network: own_network(),
        };
        tidewater(&["credentials", "new", this.secret().to_str().unwrap()]).succeeded();
        this
    }

    fn secret(&self) -> PathBuf {
        self.folder.path().join("secret")
    }

    fn object(&self, kind: &str) -> &Value {
        self.objects.iter().find(|object| object["kind"] == kind).unwrap()
    }

    fn replicas(&self) -> usize {
        self.object("StatefulSet")["spec"]["replicas"].as_u64().unwrap() as usize
    }

    fn spec(&self, pod: usize) -> &Value {
        let owner = match pod {
            GATEWAY => self.object("Deployment"),
            ELASTIC => self.objects.iter().rfind(|object| object["kind"] == "Deployment").unwrap(),
            _ => self.object("StatefulSet"),
        };
        &owner["spec"]["template"]["spec"]
    }

    fn address(&self, pod: usize) -> String {
        format!("{}{}", self.network, pod + 1)
    }

    fn mount(&self, pod: usize, volume: &Value) -> PathBuf {
        self.folder.path().join(format!("{pod}/{}", text(volume)))
    }

    /// Resolves a pod's variables, its mounts, and the host names that the Service provides.
    fn resolve(&self, pod: usize, given: &str) -> String {
        let set = self.object("StatefulSet");
        let pod_name = |pod| format!("{}-{pod}", text(&set["metadata"]["name"]));
        let mut resolved = given
            .replace("$(POD_NAME)", &pod_name(pod))
            .replace("$(POD_IP)", "0.0.0.0")
            .replace("0.0.0.0", &self.address(pod));
        for other in 0..self.replicas() {
            let host = format!("{}.{}", pod_name(other), text(&set["spec"]["serviceName"]));
            resolved = resolved.replace(&host, &self.address(other));
        }
        for mount in list(&self.spec(pod)["containers"][0]["volumeMounts"]) {
            let place = self.mount(pod, &mount["name"]);
            for start in ['"', '='] {
                let from = format!("{start}{}", text(&mount["mountPath"]));
                // No setting names the scratch volume, and the test's own folder may be under /tmp.
                if mount["name"] != "scratch" {
                    resolved = resolved.replace(&from, &format!("{start}{}", place.display()));
                }
            }
        }
        resolved
    }

    /// A secret's files are symbolic links, as a kubelet makes them.
    fn fill_volume(&self, pod: usize, volume: &Value, place: &Path) {
        fs::create_dir_all(place.join("..data")).unwrap();
        if volume["configMap"].is_object() {
            for (name, content) in self.object("ConfigMap")["data"].as_object().unwrap() {
                fs::write(place.join(name), self.resolve(pod, text(content))).unwrap();
            }
        }
        for item in list(&volume["secret"]["items"]) {
            let (real, mode) =
                (place.join("..data").join(text(&item["path"])), &volume["secret"]["defaultMode"]);
            fs::copy(self.secret().join(text(&item["key"])), &real).unwrap();
            fs::set_permissions(&real, Permissions::from_mode(mode.as_u64().unwrap() as u32)).unwrap();
            symlink(real, place.join(text(&item["path"]))).unwrap();
        }
    }

    fn start(&self, pod: usize) -> Running {
        for volume in list(&self.spec(pod)["volumes"]) {
            let place = self.mount(pod, &volume["name"]);
            if !place.exists() {
                self.fill_volume(pod, volume, &place);
            }
        }
        let (container, mut command) = (&self.spec(pod)["containers"][0], Command::new(BINARY));
        command.env_clear().args(list(&container["args"]).iter().map(|word| self.resolve(pod, text(word))));
        for variable in list(&container["env"]) {
            let from = &variable["valueFrom"];
            let field =
                from["fieldRef"]["fieldPath"].as_str().or(from["resourceFieldRef"]["resource"].as_str());
            let value = match field.unwrap() {
                "metadata.name" | "spec.nodeName" => format!("number-{pod}"),
                "status.podIP" => self.address(pod),
                "limits.memory" => (64 << 20).to_string(),
                "requests.cpu" => "1".into(),
                other => panic!("no value for {other}"),
            };
            command.env(text(&variable["name"]), value);
        }
        Running::start(&mut command)
    }

    fn await_ready(&self, pod: usize, process: &mut Running) {
        let container = &self.spec(pod)["containers"][0];
        let probes =
            ["startupProbe", "livenessProbe", "readinessProbe"].map(|probe| &container[probe]["httpGet"]);
        for get in probes.into_iter().filter(|get| get.is_object()) {
            let (scheme, host) = (get["scheme"].as_str().unwrap_or("HTTP").to_lowercase(), self.address(pod));
            let port = &named(&container["ports"], &get["port"]).unwrap()["containerPort"];
            await_probe(&format!("{scheme}://{host}:{port}{}", text(&get["path"])), process);
        }
    }

    /// Runs a client's command, as `kubectl exec` would in the gateway's pod.
    fn exec(&self, words: &[&str]) -> Outcome {
        let settings = self.resolve(GATEWAY, "--config=/etc/tidewater/settings/tidewater.toml");
        tidewater(&[words, &[&settings]].concat())
    }

    fn is_busy(&self) -> bool {
        list(&self.exec(&["job", "list", "--json"]).json()).iter().any(|job| job["state"] == "running")
    }

    fn members(&self) -> Vec<(Value, Value)> {
        let status = self.exec(&["cluster", "status", "--json"]).json();
        list(&status["workers"])
            .iter()
            .map(|worker| (worker["id"].clone(), worker["address"].clone()))
            .collect()
    }
}

#[test]
fn a_rolling_restart_under_load_fails_no_job_and_keeps_every_member() {
    let cluster = Kubernetes::new();
    let mut pods: Vec<_> =
        (0..cluster.replicas()).chain([GATEWAY]).map(|pod| (pod, cluster.start(pod))).collect();
    cluster.exec(&["cluster", "init"]).succeeded();
    pods.iter_mut().for_each(|(pod, process)| cluster.await_ready(*pod, process));
    cluster.exec(&["scans", "save", "scans", "--rows", ROWS, "--rows-per-file", "100000"]).succeeded();
    let (members, rollup, expected) = (cluster.members(), rollup(), expected_digest());

    let is_over = AtomicBool::new(false);
    let load = |table: &str| {
        let _ends_the_other = SetOnDrop(&is_over);
        while !is_over.load(Ordering::Relaxed) {
            cluster.exec(&["run", &rollup, "--save", table]).succeeded();
            assert_eq!(cluster.exec(&["scans", "digest", table]).succeeded().stdout, expected);
        }
    };
    let mut logs = String::new();
    thread::scope(|scope| {
        let _ends_the_load = SetOnDrop(&is_over);
        ["first", "second"].into_iter().for_each(|table| drop(scope.spawn(move || load(table))));
        for pod in (0..cluster.replicas()).rev() {
            eventually("a job to be under way", || {
                (cluster.is_busy() || is_over.load(Ordering::Relaxed)).then_some(())
            });
            let (_, old) = pods.remove(pod);
            signal(old.pid(), Signal::TERM);
            logs += &old.wait().ended_with(0, "stopping").stderr;
            pods.insert(pod, (pod, cluster.start(pod)));
            cluster.await_ready(pod, &mut pods[pod].1);
        }
    });
    assert_eq!(cluster.members(), members);

    pods.iter().for_each(|(_, process)| signal(process.pid(), Signal::KILL));
    logs.extend(pods.into_iter().map(|(_, process)| process.wait().stderr));
    assert_eq!(logs.matches("\"has stopped\"").count(), cluster.replicas(), "each is seen off:\n{logs}");
}

#[test]
fn an_elastic_pod_that_starts_before_the_cluster_is_founded_joins_it_and_works() {
    let cluster = Kubernetes::new();
    let mut pods: Vec<_> = [ELASTIC, GATEWAY]
        .into_iter()
        .chain(0..cluster.replicas())
        .map(|pod| (pod, cluster.start(pod)))
        .collect();
    cluster.exec(&["cluster", "init"]).succeeded();
    pods.iter_mut().for_each(|(pod, process)| cluster.await_ready(*pod, process));
    cluster.exec(&["scans", "save", "scans", "--rows", ROWS, "--rows-per-file", "100000"]).succeeded();
    cluster.exec(&["run", &rollup(), "--save", "totals"]).succeeded();
    assert_eq!(cluster.exec(&["scans", "digest", "totals"]).succeeded().stdout, expected_digest());
    let status = cluster.exec(&["cluster", "status", "--json"]).json();
    let elastic = list(&status["workers"]).last().unwrap();
    assert_eq!((text(&elastic["role"]), text(&elastic["state"])), ("elastic", "up"));
}

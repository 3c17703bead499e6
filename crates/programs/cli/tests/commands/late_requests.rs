//! A request that is delayed in the network can take effect after its retry has been refused.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use tidewater_client::{Client, Error};

use crate::common::{Cluster, Machines, Running, command, eventually};
use crate::{TOTALS, trips};

struct HeldRequest {
    client: TcpStream,
    hello: Vec<u8>,
    frame: Vec<u8>,
}

/// Starts a proxy that forwards everything but the first request that contains `marker`. Returns its address.
fn hold_first(marker: &'static str, worker: String) -> (String, Receiver<HeldRequest>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (sender, held) = channel();
    let sender = Arc::new(Mutex::new(Some(sender)));
    let forward = move |mut client: TcpStream| -> io::Result<()> {
        let mut server = TcpStream::connect(&worker)?;
        let mut replies = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut replies.0, &mut replies.1));
        let mut buffer = vec![0; 1 << 20];
        let mut first = None;
        while let size @ 1.. = client.read(&mut buffer)? {
            let frame = &buffer[..size];
            let hello = first.get_or_insert_with(|| frame.to_vec());
            if String::from_utf8_lossy(frame).contains(marker)
                && let Some(sender) = sender.lock().unwrap().take()
            {
                sender.send(HeldRequest { client, hello: hello.clone(), frame: frame.to_vec() }).unwrap();
                break;
            }
            server.write_all(frame)?;
        }
        server.shutdown(Shutdown::Both)
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let forward = forward.clone();
            thread::spawn(move || forward(client));
        }
    });
    (address, held)
}

#[test]
fn a_refused_retry_leaves_the_outcome_unknown_while_the_first_try_can_still_arrive() {
    // The worker is open, because no proxy can carry a connection that a local key authenticates.
    let cluster = Machines::start(&["a"]);
    let table = trips(cluster.path(""));
    let worker = cluster.addresses[0].clone();
    // The record of the statement holds the SQL too. Only the submission names the input file.
    let (proxy, held) = hold_first("trips.csv", worker.clone());
    let create = format!("CREATE TABLE totals AS {TOTALS}");
    let flags = ["--table", &table, "--cluster", &proxy, "--leader-timeout", "120s"];
    let client = Running::start(command(&["run", &create]).args(flags));
    let first_try = held.recv_timeout(Duration::from_secs(120)).unwrap();

    // The name is taken by the time of the retry, and is free again when the first try arrives.
    cluster.run(&["run", "CREATE TABLE totals AS SELECT 1 AS n"]).succeeded();
    first_try.client.shutdown(Shutdown::Both).unwrap();
    let outcome = client.wait().ended_with(4, "its retry was refused").ended_with(4, "totals");
    cluster.run(&["run", "DROP TABLE totals"]).succeeded();
    let mut late = TcpStream::connect(worker).unwrap();
    late.write_all(&[first_try.hello, first_try.frame].concat()).unwrap();

    let job = eventually("the late job", || {
        let jobs = cluster.run(&["job", "list", "--json"]).json();
        jobs.as_array()?.iter().find(|job| job["state"] == "succeeded").cloned()
    });
    outcome.ended_with(4, &format!("The outcome of job {} is unknown", job["id"].as_str().unwrap()));
    assert_eq!(cluster.run(&["table", "list", "--json"]).json().as_array().unwrap().len(), 1);
}

#[test]
fn a_refusal_is_final_if_no_earlier_try_left_the_client() {
    let cluster = Cluster::start(1);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let client = Client::new(vec![cluster.leader().address], Duration::from_secs(120), cluster.credentials());
    let worker = runtime.block_on(client.cluster()).unwrap().leader;
    // The restart closes the client's idle connection.
    cluster.run(&["cluster", "down"]).succeeded();
    cluster.up();
    let error = runtime.block_on(client.remove(worker)).unwrap_err();
    assert!(matches!(error, Error::Failed(_)) && error.to_string().contains("is not down"), "{error}");
}

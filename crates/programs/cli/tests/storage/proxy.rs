//! An HTTPS proxy in front of the S3 server, which injects faults on demand.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{ServerConfig, ServerConnection, StreamOwned};

#[derive(Clone, Debug)]
pub enum Fault {
    None,
    /// The request is passed on after this long.
    Delay(Duration),
    /// The request is not passed on, and gets this status and body.
    Respond(&'static str, String),
    /// Nothing is passed on or answered, for as long as the caller waits.
    Ignore,
    /// Half of the answer's body is sent, and then nothing, for as long as the caller waits.
    Stall,
    /// Half of the answer's body is sent, and the connection is closed.
    Truncate,
    /// The request takes effect, and the connection is closed with no answer.
    DropResponse,
    /// The request takes effect, and gets this status with no body.
    ReplaceStatus(&'static str),
    /// The answer's header gets these lines too.
    AddHeaders(&'static str),
}

impl Fault {
    pub fn error(status: &'static str, code: &str) -> Self {
        Self::Respond(status, format!("<?xml version=\"1.0\"?><Error><Code>{code}</Code></Error>"))
    }
}

/// Chooses a fault from a request's header. It runs on that request's own thread, so it may block.
type Rule = Arc<dyn Fn(&str) -> Fault + Send + Sync>;

pub struct Proxy {
    pub port: u16,
    /// The proxy's certificate, in PEM format.
    pub certificate: String,
    rule: Arc<Mutex<Rule>>,
}

impl Proxy {
    pub fn start(server_port: u16) -> Self {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_string()]).unwrap();
        let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
        let config =
            ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = Arc::new(config.with_single_cert(vec![made.cert.der().clone()], key.into()).unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Self {
            port: listener.local_addr().unwrap().port(),
            certificate: made.cert.pem(),
            rule: Arc::new(Mutex::new(Arc::new(|_| Fault::None))),
        };
        let rule = proxy.rule.clone();
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                socket.set_nodelay(true).unwrap();
                let caller = StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), socket);
                let rule = rule.clone();
                thread::spawn(move || serve_connection(BufReader::new(caller), server_port, &rule));
            }
        });
        proxy
    }

    pub fn set(&self, rule: impl Fn(&str) -> Fault + Send + Sync + 'static) {
        *self.rule.lock() = Arc::new(rule);
    }
}

fn serve_connection(
    mut caller: BufReader<impl Read + Write>,
    server_port: u16,
    rule: &Mutex<Rule>,
) -> io::Result<()> {
    loop {
        let head = read_head(&mut caller)?;
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        caller.read_exact(&mut body)?;
        let rule = rule.lock().clone();
        let fault = rule(&head);
        if let Fault::Delay(delay) = fault {
            thread::sleep(delay);
        }
        let (head, body) = match &fault {
            Fault::Ignore => (String::new(), Vec::new()),
            Fault::Respond(status, body) => {
                let body = if head.starts_with("HEAD") { "" } else { body };
                (format!("HTTP/1.1 {status}\r\ncontent-length: {}\r\n\r\n", body.len()), body.into())
            }
            Fault::ReplaceStatus(status) => {
                forward(&head, &body, server_port)?;
                (format!("HTTP/1.1 {status}\r\ncontent-length: 0\r\n\r\n"), Vec::new())
            }
            Fault::AddHeaders(lines) => {
                let (head, body) = forward(&head, &body, server_port)?;
                (head.replacen("\r\n", &format!("\r\n{lines}"), 1), body)
            }
            _ => forward(&head, &body, server_port)?,
        };
        let sent = match fault {
            Fault::DropResponse => return Ok(()),
            Fault::Stall | Fault::Truncate => &body[..body.len() / 2],
            _ => &body,
        };
        caller.get_mut().write_all(&[head.as_bytes(), sent].concat())?;
        caller.get_mut().flush()?;
        // Otherwise it goes on to wait for a request, which a caller that is still waiting never sends.
        if matches!(fault, Fault::Truncate) {
            return Ok(());
        }
    }
}

/// Reads an HTTP header, without the empty line that ends it.
fn read_head(from: &mut impl BufRead) -> io::Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if from.read_line(&mut head)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    head.truncate(head.len() - 2);
    Ok(head)
}

/// The server closes the connection after its answer, so that the proxy need not understand it.
fn forward(head: &str, body: &[u8], server_port: u16) -> io::Result<(String, Vec<u8>)> {
    const CLOSE: &str = "connection: close\r\n";
    let mut server = BufReader::new(TcpStream::connect(("127.0.0.1", server_port))?);
    server.get_mut().write_all(&[head.as_bytes(), CLOSE.as_bytes(), b"\r\n", body].concat())?;
    let (head, mut body) = (read_head(&mut server)?, Vec::new());
    server.read_to_end(&mut body)?;
    Ok((head.replace(CLOSE, "") + "\r\n", body))
}

//! The byte stream under a connection, and its settings.

use std::io;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::TcpStream;

use crate::Service;

pub(crate) type Stream = TcpStream;

/// A stream on its way from one runtime to another.
pub(crate) type Detached = std::net::TcpStream;

/// Socket buffers count against a cgroup's memory. This bounds what waits in one for a slow peer,
/// without bounding what is in flight to a distant one.
const UNSENT_DATA_BYTES: u32 = 256 << 10;
const UNSENT_OTHER_BYTES: u32 = 16 << 10;

/// After a partition, TCP's back-off would keep a connection silent for about as long again.
/// Control connections are given up instead, and made afresh.
const UNACKNOWLEDGED_CONTROL: Duration = Duration::from_secs(3);

pub(crate) fn tune(stream: &Stream, service: Service) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    if service == Service::Control {
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_CONTROL))?;
    }
    socket.set_tcp_notsent_lowat(if service.is_data() { UNSENT_DATA_BYTES } else { UNSENT_OTHER_BYTES })
}

//! Reading one task's range from all its sources, ahead of the task.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::BufMut;
use tidewater_model::{ByteCount, TaskError, TaskStats, WorkerId};
use tidewater_net::Service;
use tidewater_run::{Block, BlockReader, Seal};

use crate::protocol::{Lost, MESSAGE_BYTES, Piece, Request, Selection};
use crate::{MOST_REQUESTS, Shuffle, Spawned, Survey, own_disk};

const LARGEST_TRANSFER: usize = 4 << 20;

impl Shuffle {
    /// Sends a second copy of a run to the next worker.
    pub fn copy(&self, run: &tidewater_run::Run, path: std::path::PathBuf) -> Result<(), TaskError> {
        let me = self.dialer.me();
        let peer = (me.0 + 1..me.0 + 50)
            .chain(0..me.0)
            .map(WorkerId)
            .find(|&it| self.dialer.address(it).is_some() && !self.dialer.is_dead(it))
            .expect("a peer");
        self.runtime.block_on(async {
            let mut connection = self.dialer.call(peer, Service::Shuffle, &Request::Keep(path)).await?;
            connection.receive_message::<()>(MESSAGE_BYTES).await?;
            let mut buffer = tidewater_machine::Pages::new(512 << 10);
            for mut stretch in run.stretches(&run.buckets.span).expect("an index") {
                while stretch.bytes() > 0 {
                    let at = stretch.split_front(buffer.len()).read(&mut buffer).expect("a run");
                    connection.send(&[&buffer[at]]).await?;
                }
            }
            connection.send(&[]).await?;
            connection.receive_message::<()>(MESSAGE_BYTES).await?;
            self.dialer.release(connection);
            Ok(())
        })
    }

    async fn transfer(
        self,
        holder: WorkerId,
        selection: Selection,
        bytes: Range<u64>,
    ) -> Result<Transfer, TaskError> {
        let size = (bytes.end - bytes.start) as usize;
        let transfer = if holder == self.dialer.me() {
            self.read_here(selection, bytes).await?
        } else {
            self.read_there(holder, &Request::Transfer(selection, bytes), size).await?
        };
        let transfer = transfer.map_err(|lost| lost.on(holder))?;
        if transfer.data.len() != size
            || transfer.pieces.iter().map(|piece| piece.bytes).sum::<u64>() != size as u64
        {
            return Err(TaskError::Peer {
                peer: holder,
                detail: "it sent fewer bytes than it had described".into(),
            });
        }
        Ok(transfer)
    }

    async fn read_here(
        &self,
        selection: Selection,
        bytes: Range<u64>,
    ) -> Result<Result<Transfer, Lost>, TaskError> {
        let mut data = Vec::with_capacity((bytes.end - bytes.start) as usize);
        own_disk(async {
            let (pieces, mut unread) = self.holdings.clone().locate(selection, bytes).await?;
            while !unread.is_empty() {
                self.holdings
                    .read(&mut unread)
                    .await?
                    .parts()
                    .iter()
                    .for_each(|part| data.extend_from_slice(part));
            }
            Ok(Transfer { pieces, data })
        })
        .await
    }

    async fn read_there(
        &self,
        holder: WorkerId,
        request: &Request,
        size: usize,
    ) -> Result<Result<Transfer, Lost>, TaskError> {
        let mut connection = self.dialer.call(holder, Service::Shuffle, request).await?;
        let pieces = match connection.receive_message::<Result<Vec<Piece>, Lost>>(MESSAGE_BYTES).await? {
            Ok(pieces) => pieces,
            Err(lost) => return Ok(Err(lost)),
        };
        let mut data = Vec::with_capacity(size);
        while let missing @ 1.. = size - data.len() {
            if connection.receive_into((&mut data).limit(missing)).await? == 0 {
                return Ok(Err(connection.receive_message(MESSAGE_BYTES).await?));
            }
        }
        self.dialer.release(connection);
        Ok(Ok(Transfer { pieces, data }))
    }
}

struct Transfer {
    pieces: Vec<Piece>,
    data: Vec<u8>,
}

/// A transfer that is yet to be asked for, or yet to be used.
#[derive(Clone)]
struct Order {
    span: Range<u32>,
    source: usize,
    bytes: Range<u64>,
    /// Whether it is its source's last in this span.
    is_last: bool,
}

impl Order {
    fn size(&self) -> usize {
        (self.bytes.end - self.bytes.start) as usize
    }
}

/// Gives the blocks of one span of buckets after another, and keeps its memory full of what comes next.
pub struct Reader<'a> {
    survey: &'a Survey,
    orders: std::iter::Peekable<Box<dyn Iterator<Item = Order> + 'a>>,
    under_way: VecDeque<(Order, Spawned<Transfer>)>,
    free: usize,
    blocks: BlockReader,
}

impl Survey {
    /// Starts reading `spans`, which must then be taken in that order.
    pub fn read<'a>(&'a self, spans: &'a [Range<u32>], memory: usize, longest_block: usize) -> Reader<'a> {
        // One transfer is in use while two more are under way.
        let largest = (memory / 3).clamp(1, LARGEST_TRANSFER) as u64;
        let orders = spans.iter().flat_map(move |span| {
            self.sent_in(span).enumerate().flat_map(move |(source, size)| {
                let parts = size.div_ceil(largest);
                let bytes = move |part: u64| size * part / parts..size * (part + 1) / parts;
                (0..parts).map(move |part| Order {
                    span: span.clone(),
                    source,
                    bytes: bytes(part),
                    is_last: part + 1 == parts,
                })
            })
        });
        let orders: Box<dyn Iterator<Item = Order>> = Box::new(orders);
        let blocks = BlockReader::new(longest_block);
        let mut reader = Reader {
            survey: self,
            orders: orders.peekable(),
            under_way: VecDeque::new(),
            free: memory,
            blocks,
        };
        reader.ask();
        reader
    }
}

impl Reader<'_> {
    fn ask(&mut self) {
        while self.under_way.len() < MOST_REQUESTS
            && let Some(order) = self.orders.next_if(|order| order.size() <= self.free)
        {
            self.free -= order.size();
            let (_, holder) = self.survey.source(order.source);
            let selection = self.survey.selection(order.source, order.span.clone());
            let shuffle = &self.survey.shuffle;
            let request =
                shuffle.runtime.spawn(shuffle.clone().transfer(holder, selection, order.bytes.clone()));
            self.under_way.push_back((order, Spawned(request)));
        }
    }

    /// Visits every block of the next span, each checked against its run's seal.
    pub fn read_span(
        &mut self,
        span: &Range<u32>,
        stats: &mut TaskStats,
        mut visit: impl FnMut(Block) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        let Survey { shuffle, cancel, .. } = self.survey;
        while let Some((order, request)) = self.under_way.pop_front_if(|(order, _)| order.span == *span) {
            let (job, holder) = self.survey.source(order.source);
            let transfer = shuffle.wait(request, cancel)?;
            if holder != shuffle.dialer.me() {
                stats.count_transfer(ByteCount(order.size() as u64));
            }
            let mut data = &transfer.data[..];
            for (number, piece) in (1..).zip(&transfer.pieces) {
                let lost = |corrupt| Lost::new(piece.run, corrupt).on(holder);
                let mut bytes = data.split_off(..piece.bytes as usize).expect("sizes that add up");
                while let Some(block) =
                    self.blocks.next(&mut bytes, Seal::of(job, piece.run), span).map_err(lost)?
                {
                    visit(block)?;
                }
                if number < transfer.pieces.len() || order.is_last {
                    self.blocks.end().map_err(lost)?;
                }
            }
            drop(transfer);
            self.free += order.size();
            self.ask();
        }
        Ok(())
    }
}

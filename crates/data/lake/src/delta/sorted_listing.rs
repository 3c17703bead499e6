//! Lists a log in S3 as the kernel expects it: only the keys of that folder, in the order of their text.
//!
//! Some stores list in another order, in which `start-after` could skip any key. So the whole folder is listed.

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectMeta, Result};

type Listing = BoxStream<'static, Result<ObjectMeta>>;

/// Keeps the objects that are in `folder` and come after `offset`, and sorts them.
pub(super) fn sorted_after(listing: Listing, folder: Path, offset: Path) -> Listing {
    let wanted = listing.try_filter(move |it| {
        std::future::ready(it.location.prefix_matches(&folder) && it.location > offset)
    });
    let sort = |mut objects: Vec<ObjectMeta>| {
        objects.sort_by(|a, b| a.location.cmp(&b.location));
        objects.dedup_by(|a, b| a.location == b.location);
        stream::iter(objects).map(Ok)
    };
    stream::once(wanted.try_collect()).map_ok(sort).try_flatten().boxed()
}

//! A fleet whose members vanish with their disks, and whose replacements have new addresses. No operator acts.

use rand::seq::IteratorRandom;

use crate::Invariant;
use crate::clients::{Client, TABLES};
use crate::executor::Sim;
use crate::faults::{silencing, stop};
use crate::machine::Disk;
use crate::world::World;

/// Each loss follows as soon as the last one's member is removed, so a removal that comes too early loses a file.
pub async fn replace_members(sim: Sim) {
    sim.world().faults.active += 1;
    let workers = sim.with(|world| world.scenario.workers);
    let shrinks_by = usize::from(workers > 5);
    for step in 0..2 * workers + shrinks_by {
        sim.until(has_healed).await;
        check_replicas(&sim).await;
        let victim = choose_victim(&mut sim.world());
        let loss = async {
            if sim.chance(0.5) {
                stop(&sim, &[victim]).await;
            }
            sim.world().cut_power(victim);
            sim.world().swap_disk(victim, Disk::default());
            sim.world().machines[victim].is_gone = true;
            sim.sleep_ms(0..5000).await;
            if step < 2 * workers {
                let replacement = sim.world().add_machine();
                sim.world().start(replacement);
            }
            sim.until(has_healed).await;
        };
        silencing(&sim, vec![victim], None, loss).await;
        sim.world().recorder.count("members removed without an operator", victim);
    }
    sim.world().faults.active -= 1;
}

fn choose_victim(world: &mut World) -> usize {
    let leader = world.machines.leader().map(|(at, _)| at);
    let oldest = world.machines.present().next();
    leader.into_iter().chain(oldest).choose(&mut world.random).expect("some machine is present")
}

fn has_healed(world: &mut World) -> bool {
    world.machines.leader().is_some_and(|(_, leader)| {
        let membership = leader.membership();
        let votes = |at| {
            world.machines.consensus(at).and_then(|it| it.id()).is_some_and(|id| membership.is_voter(id))
        };
        membership.is_stable()
            && membership.len() == world.machines.present().count()
            && world.machines.present().all(votes)
    })
}

async fn check_replicas(sim: &Sim) {
    let mut client = Client::new(sim.clone());
    for table in TABLES {
        let Some(opened) = client.open_table(table).await else { continue };
        for file in &opened.manifest.files {
            if sim.with(|world| world.history.files[&file.id].fewest_left == 0) {
                sim.world()
                    .recorder
                    .violate(Invariant::Saved, format!("the turnover has lost file {}", file.id));
            }
        }
        client.close(opened).await;
    }
}

# The page: what it says first, how it draws a job, and who gets in

**The problem.** Whoever opens it has just been woken, may have only a phone, and needs to know whether to get up. These
choices were made by reasoning, and by looking at screenshots of 12, 100 and 1,000 local workers while some were killed.

**It begins with a sentence,** and not with gauges: "8 workers are down. The others are redoing the lost work. The majority can
spare 491 more." An analyst's failed query is listed but raises nothing, and nor does a failed save that a later one has replaced.

## Drawing thousands of tasks

| Option | |
|---|---|
| Every task and transfer | The rollup on 1,000 workers had 4,000 tasks and 40,000 connections. The leader would have to send them each second |
| A box for each stage | It cannot show a grid from a tree, which is the planner's main choice |
| **A scale model** | Chosen. At most twelve dots a row, joined by the real rule. The report needs two more numbers a stage |

## No framework

The page is eight small modules, with no build step. Setting `innerHTML` each second would be shorter, but every key and query would
need escaping, and each second would undo a selection. So views return plain descriptions, and 40 lines bring the document into line
with them. The policy turns on trusted types with no policy allowed, so Chromium refuses markup from a string wherever we might slip.
Recolouring 1,000 workers, with layout, takes 10 ms.

## The cookie

| Option | |
|---|---|
| The token in the address | It ends up in histories and proxies' logs |
| Basic authentication | No way to sign out, and the token travels with each request |
| The token as the cookie | Cookies ignore ports, so any other server on the host would be sent a key that runs queries |
| Sessions in a table | Lost at a restart, and not shared between gateways |
| **An expiry, signed with the token** | Chosen. Signing out removes it from the browser, but only a new token revokes a copy |

`SameSite=Strict` would send a link from an alert to the form each time, and no GET changes anything, so it is `Lax`.

## What the screenshots showed to be wrong

- Three times spread under the deadline's bar read as its scale, and put the expected end in the middle. They are a legend now.
- Hot keys were scaled to the hottest, so 30% of the rows filled the bar. They are scaled to all rows.
- After the leader was killed the page said "0 tasks redone", though its map tasks had run again: a new leader cannot tell work that was lost from work
  never done. The page now says that it is not counted, and hatches the time before the change. The browser's test checks both.
- With no majority it advised `cluster remove`, which needs one.

**Still wrong: the time left.** It assumes that the rest goes at the pace so far. With 1,000 workers held to 100 KiB/s each, it said 36 s
at 36%, and the job was still running 195 s later: only 74 workers had a range of the next stage, and two more workers were lost. At 98% it
said 3 s while a lost task was being redone. The example alert therefore also fires once the deadline has simply passed.

## The exact rules

The manual of 0.4.0 leaves out these details.

A repeat of an earlier request, a superseded export and a change that finds nothing to do leave the alert of another request. Beyond 64 alerts for
writes, one more names the oldest destinations. On a job's page, the time left is too optimistic while work is being redone. If a statement has
several jobs, the state, the times and the Cancel button are the statement's. Only an aggregation's keys are counted. The search covers the SQL that a
job's page shows, and says how many statements it knows only in part. The five hottest keys are estimates until the job succeeds.

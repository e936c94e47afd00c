// An application that sells tickets for $2 each. A call has one word of data: how many the caller wants.
// With no data it only says how many the caller has.

#![no_std]
#![no_main]

use kestrel::{answer, debit, emit, reject, Call, MAX_ACCOUNTS};

const PRICE: u64 = 200;

// This lasts from call to call, starts as zeros, and takes room only where it has been changed.
// `kestrel read --app ID 0` shows how many are sold.
#[repr(C)]
struct Shop {
    sold: u64,
    tickets: [u16; MAX_ACCOUNTS],
}

fn on_call(shop: &mut Shop, call: &Call) -> kestrel::Result {
    let held = &mut shop.tickets[call.from as usize];
    let wanted = match call.words() {
        [] => return answer((*held).into()),
        &[wanted @ 0..=10] => wanted,
        _ => reject("ask for at most 10 tickets"),
    };
    *held = held.checked_add(wanted as u16).unwrap_or_else(|| reject("you have too many tickets"));

    // This takes money only within the limit that the caller has signed. An error undoes the whole call.
    debit(call.from, PRICE * wanted)?;

    shop.sold += wanted;
    emit([call.from.into(), wanted, call.time, 0]);
    answer(shop.sold)
}

kestrel::entry!(on_call);

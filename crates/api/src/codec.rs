//! The servers' codec: protobuf, with a bound on what a request may grow to as it is decoded.

use std::marker::PhantomData;

use bytes::Buf;
use prost::encoding::{self, DecodeContext, WireType};
use prost::{Message, Name};
use prost_reflect::{Kind, MessageDescriptor};
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder};
use tonic_prost::ProstEncoder;

use crate::{Error, MAX_REQUEST_ENTRIES, Reason, json};

pub(crate) struct WaryCodec<Response, Request>(PhantomData<fn(Response) -> Request>);

impl<Response, Request> Default for WaryCodec<Response, Request> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Response, Request> Codec for WaryCodec<Response, Request>
where
    Response: Message + 'static,
    Request: Message + Name + Default + 'static,
{
    type Encode = Response;
    type Decode = Request;
    type Encoder = ProstEncoder<Response>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(Default::default())
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<Response, Request: Message + Name + Default> Decoder for WaryCodec<Response, Request> {
    type Item = Request;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Request>, Status> {
        Ok(Some(decode(buffer.copy_to_bytes(buffer.remaining()))?))
    }
}

fn decode<M: Message + Name + Default>(bytes: bytes::Bytes) -> Result<M, Error> {
    // An entry takes two bytes or more, so the usual message needs no counting.
    if bytes.len() > 2 * MAX_REQUEST_ENTRIES {
        let mut entries = 0;
        count_entries(&json::descriptor::<M>(), &bytes, &mut entries)
            .ok_or_else(|| Error::new(Reason::Malformed, "the request is not valid protobuf"))?;
        if entries > MAX_REQUEST_ENTRIES {
            let message =
                format!("{entries} list entries are over the limit of {MAX_REQUEST_ENTRIES}");
            return Err(Error::new(Reason::RequestTooLarge, message));
        }
    }
    M::decode(bytes).map_err(|error| Error::new(Reason::Malformed, error))
}

/// `None` if the message is malformed. None contains itself, so the recursion is shallow.
fn count_entries(message: &MessageDescriptor, mut bytes: &[u8], entries: &mut usize) -> Option<()> {
    while !bytes.is_empty() {
        let (number, wire_type) = encoding::decode_key(&mut bytes).ok()?;
        let field = message.get_field(number);
        *entries += usize::from(field.as_ref().is_some_and(|field| field.is_list()));
        match (wire_type, field.map(|field| field.kind())) {
            (WireType::LengthDelimited, Some(Kind::Message(inner))) => {
                let size = prost::decode_length_delimiter(&mut bytes).ok()?;
                count_entries(&inner, bytes.split_off(..size)?, entries)?;
            }
            _ => encoding::skip_field(wire_type, number, &mut bytes, DecodeContext::default())
                .ok()?,
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Call, CallBatch, Condition, TransactRequest, call};

    #[test]
    fn a_flood_of_empty_entries_is_refused_at_any_depth() {
        let batch = |calls, conditions| {
            let conditions = vec![Condition::default(); conditions];
            let request =
                call::Request::Transact(TransactRequest { conditions, ..Default::default() });
            let calls = vec![Call { request: Some(request), ..Default::default() }; calls];
            let decoded = decode::<CallBatch>(
                CallBatch { calls, ping: true, demand: 0 }.encode_to_vec().into(),
            );
            decoded.map(drop).map_err(|error| error.reason())
        };
        assert_eq!(batch(MAX_REQUEST_ENTRIES, 0), Ok(()));
        assert_eq!(batch(MAX_REQUEST_ENTRIES + 1, 0), Err(Reason::RequestTooLarge));
        assert_eq!(batch(2, MAX_REQUEST_ENTRIES / 2), Err(Reason::RequestTooLarge));
    }

    proptest! {
        #[test]
        fn whatever_decodes_has_been_counted(bytes in prop::collection::vec(
            prop_oneof![Just(0x0a), Just(0x3a), Just(0x22), 0..6_u8, any::<u8>()], 0..12,
        )) {
            let mut entries = 0;
            let counted = count_entries(&json::descriptor::<CallBatch>(), &bytes, &mut entries);
            if let Ok(batch) = decode::<CallBatch>(bytes.into()) {
                prop_assert!(counted.is_some() && entries >= batch.calls.len());
            }
        }
    }
}

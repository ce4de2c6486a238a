namespace Edgeward
{
    /// <summary>Why a call failed. The numbers are those of <c>Reason</c> in edgeward.proto, which says more about each.</summary>
    public enum ErrorReason
    {
        /// <summary>The client was disposed. Only this SDK gives this reason.</summary>
        Closed = -1,

        /// <summary>The reason is not known.</summary>
        Unspecified = 0,

        /// <summary>The node has too much to do, or the token is over its rate.</summary>
        Overloaded = 1,

        /// <summary>The node is starting, stopping, or has a stalled disk.</summary>
        NotServing = 2,

        /// <summary>The partition cannot serve now. The message says what it waits for.</summary>
        Unavailable = 3,

        /// <summary>No answer came in time.</summary>
        TimedOut = 4,

        /// <summary>The connection or the node has too many watches.</summary>
        TooManyWatches = 5,

        /// <summary>No node answered.</summary>
        Unreachable = 6,

        /// <summary>The node has all the connections that it takes.</summary>
        TooManyConnections = 7,

        /// <summary>The partition cannot be created or moved there just now, because nodes are down or have only just come up.</summary>
        NotPlaced = 8,

        /// <summary>Other trades held its keys for as long as it could wait.</summary>
        Contended = 9,

        /// <summary>There is no token, or it is not this cluster's.</summary>
        BadToken = 10,

        /// <summary>The token has expired, or is not valid yet.</summary>
        TokenExpired = 11,

        /// <summary>The token was revoked, or its key was retired.</summary>
        TokenRevoked = 12,

        /// <summary>The token does not cover this keyspace, partition, key or kind of access.</summary>
        Forbidden = 13,

        /// <summary>There is no such keyspace.</summary>
        NoSuchKeyspace = 20,

        /// <summary>There is no such partition.</summary>
        NoSuchPartition = 21,

        /// <summary>There is no such site.</summary>
        NoSuchSite = 22,

        /// <summary>The node does not know the request.</summary>
        NoSuchRoute = 23,

        /// <summary>The keyspace exists with other settings.</summary>
        KeyspaceExists = 24,

        /// <summary>The site, or the topology, cannot hold the keyspace's partitions.</summary>
        CannotPlace = 25,

        /// <summary>A later move won.</summary>
        Overtaken = 26,

        /// <summary>The partition is pinned elsewhere.</summary>
        Pinned = 27,

        /// <summary>There are too many keyspaces, signing keys or revoked tokens.</summary>
        CatalogFull = 28,

        /// <summary>The change to the cluster would break a promise, or comes too early.</summary>
        UnsafeChange = 29,

        /// <summary>The request is malformed.</summary>
        Malformed = 30,

        /// <summary>A keyspace's or partition's name is empty, too long or reserved.</summary>
        BadName = 31,

        /// <summary>A key is empty.</summary>
        EmptyKey = 32,

        /// <summary>A key is too large.</summary>
        KeyTooLarge = 33,

        /// <summary>A value is too large.</summary>
        ValueTooLarge = 34,

        /// <summary>Too many conditions and actions, or too many range deletes.</summary>
        TooManySteps = 35,

        /// <summary>The transaction is too large.</summary>
        TransactionTooLarge = 36,

        /// <summary>The message as a whole is too large, or has too many parts.</summary>
        RequestTooLarge = 37,

        /// <summary>The partition is full.</summary>
        PartitionFull = 38,

        /// <summary>An add or a max met a value that is not a decimal integer.</summary>
        NotAnInteger = 39,

        /// <summary>An add would overflow 64 bits.</summary>
        Overflow = 40,

        /// <summary>What transactions read is stored with their results, and the partition has no room for more until older results expire.</summary>
        ResultsFull = 41,

        /// <summary>The request ID is not in a known form.</summary>
        BadRequestId = 50,

        /// <summary>The request ID was used for a different write.</summary>
        RequestIdReused = 51,

        /// <summary>The client's clock is ahead.</summary>
        RequestIdFromFuture = 52,

        /// <summary>The request ID is so old that its outcome is unknown for good.</summary>
        RequestIdExpired = 53,

        /// <summary>The watcher is too far behind: scan, then watch after the scan's version.</summary>
        ChangesGone = 54,

        /// <summary>The partition has an issued name, and was deleted or has outlived its lifetime.</summary>
        Finished = 55,

        /// <summary>The keyspace's feed has no group of that name.</summary>
        NoSuchGroup = 56,
    }
}
